"""An operator cancels a `map` whose calls have not all arrived."""

from concurrent.futures import ThreadPoolExecutor

from tests.deploy.processes import eventually


def test_cancel_reaches_the_rest_of_a_map(fleet):
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, [b"%10000d" % n for n in range(400)])
        (job,) = eventually(lambda: operator.ask("history")["jobs"])
        operator.ask("cancel_job", job=job["id"])
        operator.ask("set_user", name="ann", state_quota=0)
        outputs = sending.result(60)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert "finished" not in {each.status for each in outputs}
