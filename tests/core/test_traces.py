"""What a first run was seen to do decides how a second is fenced, and what its user is told."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.tasks.second_runs import MOST_WARNINGS
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure, Fence, Output
from slackwater.protocol.clients import Options

from .desk import Desk
from .test_keeping import RAISED, SMALL, lose, report, say

MARKED = {"had_effect": True}
FILES, SENT = MARKED | {"left_files": True}, MARKED | {"sent": True}
STOPPED = Failure(Cause.LOST, "was stopped")


def started(**settings):
    desk = Desk(**settings)
    desk.worker("a", slots=32)
    return desk, desk.client(1)


def second_runs(desk):
    """Their fences, by key."""
    desk.worker("b", process=2, slots=32)
    lose(desk, "a")
    return {run.key: run.fence for run in desk.heard("b", workers.Run)}


def descendant(desk, key, generations, **options):
    inner = desk.client(2)
    for _ in range(generations):
        key = inner.submit(options=Options(parent=key, **options))
    return key


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("seen", "fence"),
    [({}, Fence.ON), (SENT, Fence.ON), (FILES, Fence.REPLAY), ({"left_files": True}, Fence.QUIET)],
)
def test_only_a_task_that_left_files_is_replayed(seen, fence, restarts):
    desk, client = started()
    say(desk, "a", report(key := client.submit(), **seen))
    desk.wait(1)
    if restarts:
        (desk := desk.restarted()).client(1)
    assert second_runs(desk) == {key: fence}


def test_a_repeatable_task_is_neither_fenced_nor_warned_of():
    desk, client = started()
    key = client.submit(options=Options(repeatable=True))
    say(desk, "a", report(key, **FILES | SENT))
    assert second_runs(desk) == {key: Fence.NONE} and not client.heard(Output)


@pytest.mark.parametrize("ending", ["before", "after", "raised"])
@pytest.mark.parametrize("generations", [1, 2])
def test_a_descendants_traces_are_its_elders_too(generations, ending):
    desk, client = started()
    child = descendant(desk, parent := client.submit(), generations)
    end = report(child, data=SMALL, **FILES | SENT)
    if ending == "raised":
        end = workers.Erred(child, RAISED, left_files=True, sent=True)
    say(desk, "a", *[end, report(parent)][:: -1 if ending == "after" else 1])
    assert second_runs(desk)[parent] is Fence.REPLAY and client.heard(Output)


@pytest.mark.parametrize("order", [1, -1])
def test_a_parent_is_saved_for_its_childs_effect(order):
    desk, client = started(saved_per_user=10 * MIB)
    child = descendant(desk, parent := client.submit(), 1)
    say(desk, "a", *[report(child, data=SMALL, had_effect=True), report(parent)][::order])
    assert desk.to_save == [(parent, parent)]


def test_a_task_that_names_itself_or_a_stranger_as_its_parent_marks_nobody():
    desk, client = started()
    other = client.submit()
    client.ask("set_user", name="eve", ticket=5)
    eve = desk.client(2, "eve", ticket=5)
    looped = eve.spec()
    looped.options = Options(submitter=looped.key)
    eve.batch(looped, intruder := eve.spec(options=Options(submitter=other)))
    say(desk, "a", *(report(each.key, data=SMALL, **FILES) for each in (looped, intruder)))
    say(desk, "a", report(other))
    assert second_runs(desk) == {other: Fence.ON}


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY, Fence.IN_DOUBT, Fence.QUIET, True])
def test_a_child_is_fenced_as_the_run_that_submitted_it(fence):
    desk, client = started()
    client.submit(options=Options(fence=fence))
    assert desk.heard("a", workers.Run)[0].fence is Fence(fence)


def test_a_replays_child_is_a_replay_in_its_own_second_run():
    desk, client = started()
    say(desk, "a", report(key := client.submit(options=Options(fence=Fence.REPLAY))))
    assert second_runs(desk) == {key: Fence.REPLAY}


@pytest.mark.parametrize("generations", [1, 2])
@pytest.mark.parametrize(("failure", "is_fatal"), [(STOPPED, True), (RAISED, False)])
def test_a_stopped_child_fails_the_second_run_that_submitted_it(generations, failure, is_fatal):
    desk, client = started()
    say(desk, "a", report(parent := client.submit()))
    second_runs(desk)
    child = descendant(desk, parent, generations, fence=Fence.ON)
    say(desk, "b", workers.Erred(child, failure))
    stops = [each.keys for each in desk.heard("b", workers.Recall) if each.stop]
    desk.wait(200)
    cause = (error := desk.cluster.result(parent).error) and error.cause
    assert (stops, cause) == (([[parent]], Cause.LOST) if is_fatal else ([], None))


def test_a_value_must_match_if_the_fence_may_have_changed_a_childs():
    desk, client = started()
    say(desk, "a", report(parent := client.submit()))
    second_runs(desk)
    (lost,) = client.heard(clients.Lost)
    client.say(clients.Unseen(lost.number, lost.keys))
    child = descendant(desk, parent, 1, fence=Fence.ON)
    say(desk, "b", report(child, data=SMALL, read_later_output=True))
    say(desk, "b", workers.Done(parent, parent, MIB, 99, 0, 0.1))
    desk.wait(200)
    assert desk.cluster.result(parent).error.cause is Cause.DIVERGED


@pytest.mark.parametrize(("seen", "count"), [({}, 0), (FILES, 0), (SENT, MOST_WARNINGS)])
def test_a_user_is_warned_of_the_first_sends_that_are_repeated(seen, count):
    desk, client = started()
    keys = [client.submit() for _ in range(2 * MOST_WARNINGS)]
    say(desk, "a", *(report(key, **seen) for key in keys))
    assert len(second_runs(desk)) == len(keys)
    warnings = client.heard(Output)
    assert len(warnings) == count and all(f"task-{e.key} " in e.text for e in warnings)


def test_that_warning_waits_for_a_client_that_is_reconnecting():
    desk, client = started()
    say(desk, "a", report(key := client.submit(), **SENT))
    desk.wait(1)
    desk = desk.restarted()
    assert key in second_runs(desk)
    assert [each.key for each in desk.client(1).heard(Output)] == [key]


@pytest.mark.parametrize(
    ("seen", "may_differ"),
    [({}, True), (SENT, True), (FILES, False), (FILES | SENT, False), (MARKED, False)],
)
def test_a_value_that_nobody_has_seen_must_still_match_what_was_written(seen, may_differ):
    desk, client = started()
    say(desk, "a", report(key := client.submit(), **seen))
    second_runs(desk)
    (lost,) = client.heard(clients.Lost)
    client.say(clients.Unseen(lost.number, lost.keys))
    say(desk, "b", workers.Done(key, key, MIB, 99, 0, 0.1))
    desk.wait(200)
    causes = [each.failure.cause for each in client.heard(clients.Failed)]
    assert causes == ([] if may_differ else [Cause.DIVERGED])


@pytest.mark.parametrize("restarts", [False, True])
def test_a_child_that_is_still_going_may_have_any_effect(restarts):
    desk, client = started()
    descendant(desk, parent := client.submit(), 1)
    say(desk, "a", report(parent))
    desk.wait(1)
    if restarts:
        (desk := desk.restarted()).client(1), desk.client(2)
    assert second_runs(desk)[parent] is Fence.REPLAY
