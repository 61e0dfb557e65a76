"""An operator cancels the job of a loop of `submit` calls, some of which have not arrived."""

from tests.deploy.processes import eventually


def test_cancel_reaches_calls_that_were_made_before_it(fleet, monkeypatch):
    monkeypatch.setattr("slackwater.client.session.CALLS_GAP_SECONDS", 3600)  # so they are one job
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    outputs = [ann.submit(len, b"%10000d" % n) for n in range(200)]
    (job,) = eventually(lambda: operator.ask("history")["jobs"])
    operator.ask("cancel_job", job=job["id"])
    later = ann.submit(len, b"later")
    operator.ask("set_user", name="ann", state_quota=0)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs].count("finished") == 0
    assert later.result(60) == 5
