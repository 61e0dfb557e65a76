"""Runs that began, ended or were queued out of the scheduler's sight."""

import pytest
from msgspec.structs import replace

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Output
from tests.core.desk import Desk


def test_a_run_that_was_queued_on_a_lost_worker_is_killed_after_a_restart():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(Closed("a"))
    desk.worker("b", process=2)
    desk.wait(6)
    desk.handle(WorkerSpoke("b", [workers.Done(key, 1, 1, 77, 0, 0.1, b"x")]))
    desk.wait(1)
    later = desk.restarted()
    later.worker("a", running=[key])
    later.worker("b", process=2)
    later.client(1)
    later.wait(2)
    assert [each.at_once for each in later.heard("a", workers.Recall)] == [True]


def test_a_discarded_run_does_not_finish_a_task_that_is_running_after_a_restart():
    desk = Desk()
    desk.worker("a")
    desk.worker("b", process=2)
    key = desk.client(1).submit()
    desk.wait(1)
    later, done = desk.restarted(), workers.Done(key, 1, 1, 77, 0, 0.1, b"x")
    later.worker("a", recent=[(key, 77, 0, 0)], reports=[done])
    later.worker("b", process=2, running=[key])
    client = later.client(1)
    later.wait(2)
    assert not client.heard(clients.Finished)
    assert later.cluster.tasks[key].worker.name == "b"


def test_a_second_run_is_fenced_if_a_lost_worker_had_a_task_that_follows_it():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit()
    client.submit([clear])
    desk.handle(WorkerSpoke("a", [workers.Done(clear, 1, 32 * MIB, 77, 0, 0.1)]))
    desk.handle(Closed("a"))
    desk.worker("b", process=2)
    desk.wait(6)
    assert [(each.key, bool(each.fence)) for each in desk.heard("b", workers.Run)] == [
        (clear, True)
    ]


def test_a_writers_second_run_is_journalled_before_it_is_sent():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 32 * MIB, 77, 0, 0.1, had_effect=True)]))
    desk.handle(Closed("a"))
    desk.wait(6)
    desk.syncing = False
    desk.worker("b", process=2)
    desk.wait(1)
    assert not desk.heard("b", workers.Run)
    desk.syncing = True
    desk.wait(1)
    assert [each.key for each in desk.heard("b", workers.Run)] == [key]


def _summary_of_a_run_that_differs(**seen):
    """A writer's second run differs from its first, whose summary a client then collects."""
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    write = client.submit()
    summary = client.submit([write])
    first = workers.Done(write, 1, 32 * MIB, 77, 0, 0.1, had_effect=True, **seen)
    desk.handle(WorkerSpoke("a", [first]))
    desk.handle(WorkerSpoke("a", [workers.Done(summary, 2, 32 * MIB, 78, 77, 0.1)]))
    desk.handle(WorkerSpoke("a", [workers.Damaged(write, 1)]))
    desk.wait(1)
    desk.handle(WorkerSpoke("a", [workers.Done(write, 3, 32 * MIB, 79, 0, 0.1, had_effect=True)]))
    desk.wait(1)
    client.say(clients.Collect(99, [summary]))
    desk.wait(1)
    (reply,) = client.heard(clients.Collected)
    assert desk.cluster.result(summary).holders
    return reply, client, desk.cluster.result(write)


def test_a_held_result_stands_beside_files_that_a_differing_replay_has_left_alone():
    reply, client, written = _summary_of_a_run_that_differs(left_files=True)
    assert [(each.checksum, each.source) for each in reply.values] == [(78, "a:1")]
    assert not client.heard(Output) and not written.ready


def test_a_held_result_stands_with_a_warning_if_the_run_that_differs_has_left_no_file():
    reply, client, written = _summary_of_a_run_that_differs(sent=True)
    assert [(each.checksum, each.source) for each in reply.values] == [(78, "a:1")]
    repeated, differed = client.heard(Output)
    assert "runs again" in repeated.text and "came out differently" in differed.text
    assert written.error.cause is Cause.DIVERGED


def _cleared_twice(through_large=False):
    """A writer ran on "b". The scheduler crashed, and lost the clearing's finish with its worker.
    Returns the next, which has sent the clearing to "c", that run's report, and the writer's."""
    desk = Desk()
    desk.worker("b")
    client = desk.client(1)
    clear = client.submit()
    between = [client.submit([clear])] if through_large else []
    write = client.submit(between or [clear])
    desk.wait(1)
    (first,) = desk.heard("b", workers.Run)
    basis = 76 if between else 77
    wrote = workers.Done(write, 1, 1, 78, basis, 0.1, b"w", had_effect=True, run=first.number + 2)
    desk = desk.restarted()
    desk.worker("c", process=3)
    desk.client(1)
    desk.wait(2)
    (run,) = desk.heard("c", workers.Run)
    assert run.key == clear
    return desk, workers.Done(clear, 2, 1, 77, 0, 0.1, b"c", run=run.number), wrote


def _remembering(*reports):
    return {"recent": [(e.key, e.checksum, e.basis, 0) for e in reports], "reports": list(reports)}


def _finished(client):
    return {key for each in client.heard(clients.Finished) for key in each.keys}


def _sent(desk):
    return {each.key for name in "bc" for each in desk.heard(name, workers.Run)}


@pytest.mark.parametrize("is_journalled", [True, False])
@pytest.mark.parametrize("restarts", [1, 2])
def test_a_writer_that_was_cleared_away_runs_again_after_a_second_restart(is_journalled, restarts):
    desk, cleared, wrote = _cleared_twice()
    if is_journalled:
        desk.handle(WorkerSpoke("c", [cleared]))
        desk.wait(1)
    for _ in range(restarts):
        desk = desk.restarted()
        desk.worker("b", **_remembering(wrote))
        desk.worker("c", process=3, **_remembering(cleared))
        desk.client(1)
        desk.wait(2)
        assert _sent(desk) == {wrote.key}


def test_a_writer_that_was_cleared_away_is_known_through_a_large_result():
    desk, cleared, wrote = _cleared_twice(through_large=True)
    large = workers.Done(cleared.key + 1, 3, 32 * MIB, 76, 77, 0.1)
    desk.handle(WorkerSpoke("c", [cleared]))
    desk.handle(WorkerSpoke("c", [large]))
    desk.wait(1)
    desk = desk.restarted()
    desk.worker("b", **_remembering(wrote))
    desk.worker("c", process=3, inventory=[workers.Held(large.key, 3, large.size, 76, 77, False)])
    desk.client(1)
    desk.wait(2)
    assert _sent(desk) == {wrote.key}


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_late_worker_does_not_bring_back_a_writer_that_was_cleared_away(has_ended):
    desk, cleared, wrote = _cleared_twice()
    desk.handle(WorkerSpoke("c", [cleared]))
    desk.wait(1)
    desk = desk.restarted()
    client = desk.client(1)
    desk.wait(2)
    if has_ended:
        held = workers.Held(wrote.key, 1, 1, 78, 77, False)
        desk.worker("b", inventory=[held], **_remembering(wrote))
    else:
        desk.worker("b", running=[wrote.key], runs=[wrote.run])
        assert [each.at_once for each in desk.heard("b", workers.Recall)] == [True]
    desk.wait(1)
    assert wrote.key not in _finished(client)


def test_a_writer_that_followed_the_second_clearing_does_not_run_again():
    desk, cleared, wrote = _cleared_twice()
    desk.handle(WorkerSpoke("c", [cleared]))
    desk.wait(1)
    again = replace(wrote, run=desk.heard("c", workers.Run)[-1].number)
    desk = desk.restarted()
    desk.worker("c", process=3, **_remembering(cleared, again))
    desk.worker("b", **_remembering(wrote))
    client = desk.client(1)
    desk.wait(2)
    assert not _sent(desk)
    assert wrote.key in _finished(client)


def test_a_first_run_does_not_count_after_a_second_that_was_lost_with_its_scheduler():
    desk = Desk()
    desk.worker("b")
    key = desk.client(1).submit()
    desk.wait(1)
    (first,) = desk.heard("b", workers.Run)
    wrote = workers.Done(key, 1, 1, 78, 0, 0.1, b"w", had_effect=True, run=first.number)
    desk = desk.restarted()  # which "b" can't reach
    desk.worker("c", process=3)
    desk.client(1)
    desk.wait(2)
    assert _sent(desk) == {key}
    desk = desk.restarted()  # and "c" died too, half way through the file
    desk.worker("b", **_remembering(wrote))
    desk.client(1)
    desk.wait(2)
    assert _sent(desk) == {key}
