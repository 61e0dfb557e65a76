"""A request, job or worker that makes the scheduler raise twice is refused."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.clients.intake import Intake
from slackwater.core.scheduler.naming.coordination import Coordination
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.tasks.batches import Batches
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.protocol import clients, coordination, workers
from slackwater.runtime.scheduler import crashes
from tests.core.desk import Desk


def break_method(monkeypatch, kind, name, is_hit):
    method = getattr(kind, name)

    def broken(self, subject, *rest, **named):
        return 1 / 0 if is_hit(subject, *rest) else method(self, subject, *rest, **named)

    monkeypatch.setattr(kind, name, broken)


def run_until_it_lasts(folder, story):
    """Restarts the scheduler as often as it raises. Returns that count, and the story's outcome."""
    journal = Desk().journal
    for failures in range(5):
        try:
            with crashes.noting_crashes(folder) as refused:
                desk = Desk(journal, 1e9 + 10 * failures)
                desk.machine.clients.refuse(refused)
                desk.machine.links.identity.refused = refused
                desk.worker("w")
                return failures, story(desk, desk.client(1))
        except ZeroDivisionError:
            pass
    return None, None


def test_a_change_is_refused_and_the_next_goes_through(tmp_path, monkeypatch):
    break_method(monkeypatch, Intake, "_commit", lambda _, change: change.seq == 1)

    def story(desk, ann):
        return ann.change(clients.Release, []), ann.change(clients.Release, [])

    failures, (first, second) = run_until_it_lasts(tmp_path, story)
    assert (failures, second) == (2, None)
    assert "Release 1 of client 1 was refused, because it made the scheduler fail twice" in first


def count_a_queue(desk, ann):
    ann.say(coordination.Coordinate(7, coordination.Count("queue")))
    return ann.answer(7).error


def test_a_step_on_a_queue_is_refused(tmp_path, monkeypatch):
    break_method(monkeypatch, Coordination, "_attempt", lambda *_: True)
    failures, error = run_until_it_lasts(tmp_path, count_a_queue)
    assert failures == 2 and "fail twice" in error


def test_nothing_is_refused_for_failures_that_are_far_apart(tmp_path, monkeypatch):
    break_method(monkeypatch, Coordination, "_attempt", lambda *_: True)
    monkeypatch.setattr(crashes, "SOON_SECONDS", 0.0)
    assert run_until_it_lasts(tmp_path, count_a_queue) == (None, None)


@pytest.mark.parametrize("noted", [None, b"{not json"])
@pytest.mark.parametrize("where", ["Python", "the table"])
def test_a_job_that_is_already_stored_fails_alone(tmp_path, monkeypatch, noted, where):
    if noted:
        (tmp_path / "crashes-1").write_bytes(noted)

    def spoil(self, job, name, make=Batches._group):
        group = make(self, job, f"{name} {job.number}")
        if job.number == 1:
            # Only the table reads this, as it packs a run.
            group.needs = type("Spoilt", (), {"usual": property(lambda _: 1 / 0)})()
        return group

    if where == "Python":
        break_method(monkeypatch, Placement, "_add_homeless", lambda it, *_: it.payload == b"bad")
    else:
        monkeypatch.setattr(Batches, "_group", spoil)

    def story(desk, ann):
        bad, good = ann.spec(payload=b"bad"), ann.spec()
        for job, spec in list(enumerate([bad, good], 1))[ann.seq :]:
            ann.batch(spec, job=job)
        desk.wait(2)
        return [desk.cluster.tasks.get(spec.key) for spec in (bad, good)]

    failures, (bad, good) = run_until_it_lasts(tmp_path, story)
    assert failures == 2 and "job 1-1 was refused" in bad.failure.text
    assert good.worker.name == "w"


@pytest.mark.parametrize("fault", ["join", "heartbeat"])
def test_a_worker_is_put_off_until_it_restarts_and_the_rest_serve(tmp_path, monkeypatch, fault):
    break_method(monkeypatch, Membership, fault, lambda it, *_: it.process == 13)

    def story(desk, ann):
        desk.worker("odd", process=13)
        desk.handle(events.WorkerSpoke("odd", [workers.Health()]))
        serving = list(desk.cluster.workers)
        desk.worker("odd", process=14)
        return serving, list(desk.cluster.workers), desk.heard("odd", clients.Rejected)

    failures, (serving, later, (rejection,)) = run_until_it_lasts(tmp_path, story)
    assert (failures, serving, later) == (2, ["w"], ["w", "odd"])
    assert "worker 'odd'" in rejection.reason and not rejection.final
