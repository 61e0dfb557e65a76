"""Finished tasks with small results never run again, and those marked `once` never start again."""

import copy

import pytest

from slackwater.config.limits import INLINE_BYTES, KIB, MIB
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.events import Closed, Copied, DiskState, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.tasks import Renew

from .desk import Desk, FollowedDesk

SMALL, RAISED = b"a path", Failure(Cause.RAISED, "OSError")
ONCE = clients.Options(once=True, writes=True)


def report(key, basis=0, data=None, size=MIB, **fields):
    return workers.Done(key, key, len(data) if data else size, key, basis, 0.1, data, **fields)


def say(desk, name, *messages):
    desk.handle(WorkerSpoke(name, list(messages)))


def runs(desk, name):
    return [run.key for run in desk.heard(name, workers.Run)]


def lose(desk, name):
    desk.handle(Closed(name))
    desk.wait(6)


def cleared_and_filled(desk, data=SMALL, options=None, **marks):
    """The clearing is released, and the client holds the writer's large result."""
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit(options=options)
    write = client.submit([clear])
    client.change(clients.Release, [clear])
    say(desk, "a", report(clear, data=data, **marks))
    say(desk, "a", report(write, clear))
    desk.wait(1)
    return client, clear, write


@pytest.mark.parametrize("fault", ["worker", "restart", "takeover"])
def test_lineage_stops_at_a_small_result(fault):
    desk = FollowedDesk()
    _, clear, write = cleared_and_filled(desk)
    if fault == "takeover":
        assert desk.standby.cluster.result(clear).data == SMALL
    if fault != "worker":
        desk = desk.restarted()
        desk.client(1)
    desk.worker("b", process=2)
    lose(desk, "a") if fault == "worker" else desk.wait(6)
    (run,) = desk.heard("b", workers.Run)
    assert (run.key, run.inputs[0].data) == (write, SMALL)


def test_a_repeatable_task_runs_again():
    desk = Desk()
    _, clear, _ = cleared_and_filled(desk, options=clients.Options(repeatable=True))
    desk.worker("b", process=2)
    lose(desk, "a")
    assert runs(desk, "b") == [clear]


@pytest.mark.parametrize(
    ("size", "is_marked", "is_kept"),
    [(20, False, True), (INLINE_BYTES, True, True), (INLINE_BYTES, False, False)],
)
def test_past_a_users_allowance_only_tiny_and_marked_results_are_kept(
    monkeypatch, size, is_marked, is_kept
):
    monkeypatch.setattr(tuning, "MOST_KEPT_BYTES", 1)
    desk = Desk()
    _, clear, _ = cleared_and_filled(desk, bytes(size), had_effect=is_marked)
    assert (desk.cluster.result(clear).data is not None) == is_kept


def test_a_save_outlasts_a_failing_journal():
    desk = Desk()
    _, clear, _ = cleared_and_filled(desk, None, size=2 * KIB, had_effect=True)
    desk.handle(DiskState(1 << 40, "", "can't reach etcd"))
    while desk.to_save:
        desk.handle(Copied(desk.to_save.pop()[0], False))
        desk.wait(2 * tuning.SECOND_TRY_SECONDS)
    desk.handle(DiskState(1 << 40, ""))
    assert desk.to_save == [(clear, clear)]


@pytest.mark.parametrize("room", [1, MIB])
def test_an_effect_whose_result_was_not_saved_is_repeated_only_by_retry(monkeypatch, room):
    monkeypatch.setattr(tuning, "MOST_KEPT_BYTES", room)
    desk = Desk()
    client, clear, write = cleared_and_filled(desk, None, size=2 * KIB, had_effect=True)
    while desk.to_save:
        desk.handle(Copied(desk.to_save.pop()[0], False))
        desk.wait(2 * tuning.SECOND_TRY_SECONDS)
    desk.worker("b", process=2)
    lose(desk, "a")
    desk.wait(200)
    client.say(clients.Collect(1, [write]))
    desk.wait(1)
    (failed,) = client.heard(clients.Collected)
    assert "save it" in failed.failure.text and not runs(desk, "b")
    client.change(clients.Retry, [write])
    desk.wait(1)
    assert runs(desk, "b") == [clear]


def test_what_is_kept_is_charged_to_its_user_until_its_task_is_forgotten():
    desk = Desk()
    client, _, write = cleared_and_filled(desk, bytes(KIB))
    for user in desk.cluster.users["ann"], desk.restarted().cluster.users["ann"]:
        assert user.retained == KIB < user.stored
    client.change(clients.Release, [write])
    desk.wait(1)
    assert (desk.cluster.users["ann"].retained, desk.cluster.users["ann"].stored) == (0, 0)


@pytest.mark.parametrize(("size", "is_saved"), [(100 * KIB, True), (MIB, False)])
def test_a_marked_result_of_middle_size_is_saved(size, is_saved):
    desk = Desk()
    _, clear, _ = cleared_and_filled(desk, None, size=size, had_effect=True)
    assert desk.to_save == [(clear, clear)] * is_saved


@pytest.mark.parametrize(("size", "at_once"), [(2 * KIB, 256), (256 * KIB, 32)])
def test_as_many_are_saved_at_once_as_their_bytes_allow(size, at_once):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    for _ in range(at_once + 2):
        say(desk, "a", report(client.submit(), size=size, had_effect=True))
    assert len(desk.to_save) == at_once
    desk.handle(Copied(desk.to_save[0][0], True))
    assert len(desk.to_save) == at_once + 1


def test_one_that_was_lost_before_its_save_is_saved_after_its_second_run():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    key = client.submit()
    say(desk, "a", report(key, size=100 * KIB, had_effect=True))
    desk.worker("b", process=2)
    lose(desk, "a")
    desk.handle(Copied(desk.to_save.pop()[0], False))
    assert runs(desk, "b") == [key]
    say(desk, "b", report(key, size=100 * KIB, had_effect=True))
    desk.wait(1)
    assert desk.to_save == [(key, key)]
    assert not client.heard(clients.Finished)
    desk.handle(Copied(key, True))
    desk.wait(1)
    assert client.heard(clients.Finished) == [clients.Finished([key])]


@pytest.mark.parametrize("then", ["saved", "failed", "lost"])
def test_a_failed_save_is_tried_once_more_before_the_finish_is_told(then):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    key = client.submit()
    say(desk, "a", report(key, size=100 * KIB, had_effect=True))
    desk.handle(Copied(desk.to_save.pop()[0], False))
    if then == "lost":
        lose(desk, "a")
    desk.wait(1)
    assert not client.heard(clients.Finished)
    if then != "lost":
        desk.handle(Copied(desk.to_save.pop()[0], then == "saved"))
        desk.wait(1)
        assert client.heard(clients.Finished) == [clients.Finished([key])]
    assert not desk.to_save


def test_one_that_is_lost_unseen_while_it_awaits_its_save_may_differ():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    key = client.submit()
    say(desk, "a", report(key, size=100 * KIB, had_effect=True, sent=True))
    desk.worker("b", process=2)
    lose(desk, "a")
    (lost,) = client.heard(clients.Lost)
    client.say(clients.Unseen(lost.number, lost.keys))
    say(desk, "b", workers.Done(key, key, 100 * KIB, 99, 0, 0.1, None, had_effect=True))
    desk.handle(Copied(desk.to_save.pop()[0], False))
    desk.wait(1)
    assert desk.to_save == [(key, 99)]


def test_it_is_saved_by_the_next_scheduler_if_a_crash_came_first():
    desk = Desk()
    _, clear, _ = cleared_and_filled(desk, None, size=100 * KIB, had_effect=True)
    desk = desk.restarted()
    desk.worker("a", inventory=[workers.Held(clear, 1, 100 * KIB, clear, 0, False)])
    desk.client(1)
    desk.wait(3)
    assert desk.to_save == [(clear, clear)]


def test_a_retry_does_not_run_a_finished_input_again_though_no_effect_was_seen():
    desk = Desk()
    desk.worker("a", slots=2)
    client = desk.client(1)
    clear = client.submit()
    sibling, failed = client.submit([clear]), client.submit([clear])
    client.change(clients.Release, [clear])
    say(desk, "a", report(clear, data=SMALL))
    say(desk, "a", report(sibling, clear, SMALL))
    say(desk, "a", workers.Erred(failed, RAISED))
    desk.wait(1)
    client.change(clients.Retry, [failed])
    assert runs(desk, "a")[3:] == [failed]


def crash_that_loses_a_finish():
    """The clearing finished on a, and its writer was sent, but the journal heard of neither."""
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit()
    write = client.submit([clear])
    desk.wait(1)
    return desk.restarted(), clear, write


def test_a_finish_that_a_crash_lost_is_taken_from_its_worker():
    desk, clear, write = crash_that_loses_a_finish()
    reports = [report(clear, data=SMALL)]
    desk.worker("a", recent=[(clear, clear, 0, 0)], reports=reports, running=[write])
    desk.client(1)
    desk.wait(3)
    assert desk.cluster.result(clear).data == SMALL
    assert not runs(desk, "a") and not desk.heard("a", workers.Recall)


def test_if_that_worker_is_lost_too_what_followed_is_stopped_and_runs_again_afterwards():
    desk, clear, write = crash_that_loses_a_finish()
    desk.worker("b", process=2, slots=2, running=[write])
    desk.client(1)
    desk.wait(6)
    assert desk.heard("b", workers.Recall)[0].at_once and not runs(desk, "b")
    say(desk, "b", report(write, clear, SMALL))
    say(desk, "b", report(clear, data=SMALL))
    assert runs(desk, "b") == [clear, write]


def test_nor_does_what_followed_count_if_it_turns_up_later():
    desk, clear, write = crash_that_loses_a_finish()
    desk.worker("b", process=2, health=workers.Health())
    desk.client(1)
    desk.wait(6)
    say(desk, "b", workers.Health(paused="full"), report(clear, data=SMALL))
    desk.worker("c", process=3, inventory=[workers.Held(write, 1, MIB, write, clear, False)])
    assert runs(desk, "c") == [write]


def test_what_takes_a_declared_writers_result_waits_for_the_journal():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    prepare = client.submit(options=clients.Options(writes=True))
    insert = client.submit([prepare])
    desk.syncing = False
    say(desk, "a", report(prepare, data=SMALL))
    desk.wait(1)
    assert runs(desk, "a") == [prepare]
    desk.syncing = True
    desk.wait(0.1)
    assert runs(desk, "a") == [prepare, insert]


def sent_once():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    key = client.submit(options=ONCE)
    say(desk, "a", Renew(0.0))
    assert desk.heard("a", workers.Run)[0].once
    return desk, client, key


def test_a_task_that_runs_once_is_sent_only_when_the_journal_says_so():
    desk = Desk()
    key = desk.client(1).submit(options=ONCE)
    desk.syncing = False
    desk.worker("a")
    desk.wait(1)
    assert not runs(desk, "a")
    desk.syncing = True
    desk.wait(0.1)
    assert runs(desk, "a") == [key]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_it_fails_if_it_may_have_begun_until_its_user_retries(is_restarted):
    desk, client, key = sent_once()
    if is_restarted:
        desk = desk.restarted()
        client = desk.client(1)
    desk.worker("b", process=2)
    lose(desk, "a")
    error = desk.cluster.result(key).error
    assert error.cause is Cause.CRASHED and "`retry`" in error.text and not runs(desk, "b")
    client.change(clients.Retry, [key])
    assert runs(desk, "b") == [key]


@pytest.mark.parametrize("has_begun", [False, True])
def test_after_a_restart_its_worker_says_whether_it_began(has_begun):
    desk, _, key = sent_once()
    desk = desk.restarted()
    desk.client(1)
    desk.worker("a", begun=[key] * has_begun)
    desk.wait(3)
    assert runs(desk, "a") == [key] * (not has_begun)


@pytest.mark.parametrize("options", [ONCE, clients.Options(writes=True, opens=True)])
@pytest.mark.parametrize("witness", ["running", "restarted", "of the latest folder"])
def test_a_backup_does_not_repeat_it_unasked(options, witness):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    key = client.submit([first := client.submit()], options=options)
    say(desk, "a", Renew(0.0))
    desk.wait(3)
    backup = copy.deepcopy(desk.journal)
    if witness != "of the latest folder":
        say(desk, "a", report(first, data=SMALL))
        say(desk, "a", report(key, first, data=SMALL))
        desk.wait(3)
    remembered = Stamps()
    for news in desk.heard("a", Stamps):
        remembered.merge(news)

    old = desk.restarted(backup)
    client = old.client(1)
    stamps = None if witness == "restarted" else remembered
    old.worker("a", stamps=stamps, heard={desk.instance: remembered.newest})
    old.wait(10)
    if witness != "of the latest folder":
        assert not (runs(old, "a") or client.ask("resume_job", job=min(old.cluster.jobs)).error)
        old.wait(1)
    say(old, "a", report(first, data=SMALL))
    if witness != "of the latest folder":
        assert "since the copy" in old.cluster.result(key).error.text and runs(old, "a") == [first]
        client.change(clients.Retry, [key])
    old.wait(1)
    assert runs(old, "a") == [first, key]


def test_one_that_is_given_back_unbegun_is_sent_again():
    desk, _, key = sent_once()
    say(desk, "a", workers.Returned([key]))
    assert runs(desk, "a") == [key, key]


def test_its_failure_is_taken_back_if_its_result_turns_up():
    desk, _, key = sent_once()
    desk.worker("b", process=2)
    lose(desk, "a")
    desk.worker("a", inventory=[workers.Held(key, 1, MIB, key, 0, False)])
    assert desk.cluster.result(key).ready


def test_it_is_not_run_again_for_a_large_result_that_is_lost():
    desk, client, key = sent_once()
    say(desk, "a", report(key))
    desk.handle(Closed("a"))
    desk.worker("a", process=2)
    client.change(clients.Retry, [key])
    desk.wait(1)
    assert desk.cluster.result(key).error.cause is Cause.LOST and runs(desk, "a") == [key]
