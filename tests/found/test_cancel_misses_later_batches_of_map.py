"""An operator cancels a `map` that has a `batch_size`, and whose calls have not all arrived."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=True, reason="a map's next batch clears its job's cancellation")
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
