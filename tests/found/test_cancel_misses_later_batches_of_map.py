"""An operator cancels a `map` that has a `batch_size`, and whose calls have not all arrived."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tests.deploy.processes import eventually


def test_cancel_reaches_the_later_batches_of_a_map(fleet):
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    items = [b"%10000d" % n for n in range(400)]
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, items, batch_size=50)
        job, *_ = eventually(lambda: operator.ask("history")["jobs"])
        operator.ask("cancel_job", job=job["id"])
        operator.ask("set_user", name="ann", state_quota=0)
        outputs = sending.result(60)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs].count("finished") == 0


def test_another_threads_call_is_no_part_of_a_cancelled_map(fleet):
    operator = fleet.start(workers=0)
    ann = fleet.client(name="ann")
    go_on = threading.Event()

    class Late:
        def __reduce__(self):
            assert go_on.wait(60)
            return str, ("late",)

    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, ["early", Late()], batch_size=1, pure=False)
        try:
            (job,) = eventually(lambda: operator.ask("history")["jobs"])
            before = ann.submit(len, "before")
            eventually(lambda: len(operator.ask("history")["jobs"]) == 2)
            operator.ask("cancel_job", job=job["id"])
            after = ann.submit(len, "after")
        finally:
            go_on.set()
        outputs = sending.result(60)
    fleet.worker("w0")
    assert (before.result(60), after.result(60)) == (6, 5)
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs] == ["cancelled", "cancelled"]
