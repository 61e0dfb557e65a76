"""What a restarted scheduler waits for, and what it learns again from workers."""

import pytest
from core.desk import Desk

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.base.tuning import LAST_WORKERS_SECONDS, RETURN_SECONDS
from slackwater.core.state.records import RUNNING
from slackwater.protocol.base import Cause, basis_of
from slackwater.protocol.clients import Cancel, Delivered, Detach, Release, SeenFinished, Submit
from slackwater.protocol.workers import Done, Held, Run


@pytest.mark.parametrize("client_is_back", [False, True])
def test_its_own_stall_does_not_count_as_its_clients_time_to_resend(client_is_back):
    desk = Desk()
    desk.client(1).submit()
    desk = desk.restarted()
    if client_is_back:
        desk.client(1)
    desk.wait(0.05)
    desk.now += 10
    desk.wait(0.05 if client_is_back else 4)
    assert desk.cluster.recovering
    desk.wait(1.5)
    assert not desk.cluster.recovering


def finish(desk, worker, key, checksum, size=MIB):
    desk.handle(events.WorkerSpoke(worker, [Done(key, key, size, checksum, basis_of([]), 0.1)]))
    return Held(key, key, size, checksum, basis_of([]), False)


@pytest.mark.parametrize("given_up_before", [False, True])
@pytest.mark.parametrize("returns", [False, True])
def test_an_irreplaceable_result_waits_for_a_holder_that_is_away(given_up_before, returns):
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    original = finish(desk, "a", key := ann.submit(), 111)
    ann.say(Delivered([(key, 111)]))
    if given_up_before:
        desk.handle(events.Closed("a"))
    desk.wait(1)
    desk = desk.restarted()
    desk.worker("b", process=2), desk.client(1), desk.wait(1)
    finish(desk, "b", key, 222)
    desk.wait(3 * RETURN_SECONDS)
    model = desk.cluster.result(key)
    assert not (model.ready or model.error)
    if returns:
        desk.worker("a", inventory=[original])
    else:
        assert desk.client(2).ask("give_up", workers=["a"]).value == ["a"]
    desk.wait(3)
    assert (model.ready, model.checksum, bool(model.error)) == (returns, 111, not returns)


@pytest.mark.parametrize("is_held", [False, True])
def test_a_result_that_was_made_while_the_scheduler_was_away_keeps_its_meaning(is_held):
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.wait(1)
    desk = desk.restarted()
    held = Held(key, key, MIB, 111, basis_of([]), False, meaning=7)
    desk.worker("a", **{"inventory": [held]} if is_held else {"recent": [(key, 111, 0, 7)]})
    ann = desk.client(1)
    desk.wait(3)
    ann.say(Delivered([(key, 111)]))
    desk.worker("b", process=2)
    desk.handle(events.Closed("a"))
    desk.wait(1)
    desk.handle(events.WorkerSpoke("b", [Done(key, key, MIB, 222, 0, 0.1, meaning=7)]))
    frame = desk.cluster.result(key)
    assert (frame.ready, frame.checksum) == (True, 222)


def test_a_restart_fails_no_job_for_the_tasks_that_it_had_forgotten():
    desk = Desk()
    desk.worker("a", slots=2)
    ann = desk.client(1)
    table, kept = ann.literal(), ann.spec()
    part = ann.spec([table])
    rest = ann.spec([part.key])
    ann.change(Submit, 1, "mine", 3, ["group"], [kept, part, rest], [kept.key, rest.key])
    copy = finish(desk, "a", kept.key, 111)
    ann.change(Release, [table, rest.key])
    finish(desk, "a", part.key, 222)
    desk.wait(3)
    assert list(desk.cluster.tasks) == [kept.key]
    desk = desk.restarted()
    desk.worker("a", inventory=[copy]), desk.client(1), desk.wait(3)
    job = desk.cluster.tasks[kept.key].group.job
    assert list(desk.cluster.tasks) == [kept.key] and (job.error, job.failed) == (None, 0)


def test_restarts_let_nothing_more_past_a_quota():
    desk, held = Desk(), []
    desk.worker("a")
    ann = desk.client(1)
    ann.ask("set_user", name="ann", kept_quota=35 * MIB)
    ann.batch(*(ann.spec() for _ in range(10)))
    for _ in range(3):
        desk.wait(1)
        while running := list(desk.cluster.workers["a"].assigned):
            held.append(finish(desk, "a", running[0], 7, size=10 * MIB))
            desk.wait(0.2)
        assert len(held) == 3
        desk = desk.restarted()
        desk.worker("a", inventory=held), desk.client(1)


@pytest.mark.parametrize("last_is_back_after", [1.0, 3.5])
def test_once_most_workers_are_back_the_waits_for_the_rest_and_for_clients_run(last_is_back_after):
    desk = Desk()
    for name in "abcde":
        desk.worker(name)
    desk.client(1).submit()
    desk.wait(1)
    desk = Desk(desk.journal, desk.now + 1, recovery_wait=10.0)
    for name in "abc":
        desk.worker(name)
    desk.wait(last_is_back_after)
    desk.worker("d")
    due = max(desk.cluster.settings.worker_timeout - last_is_back_after, LAST_WORKERS_SECONDS)
    desk.wait(due - 0.3)
    assert desk.cluster.recovering
    desk.wait(0.7)
    assert not desk.cluster.recovering


@pytest.mark.parametrize("was_stored", [False, True])
@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_cancel_spares_what_only_the_client_knows_had_finished(was_stored, restarts_again):
    desk = Desk()
    ann = desk.client(1)
    desk.syncing = was_stored
    specs = [source := ann.spec(), between := ann.spec([source.key])]
    specs += [made := ann.spec([between.key]), unfinished := ann.spec([source.key])]
    ann.batch(*specs)
    desk = desk.restarted()
    ann = desk.client(1)
    ann.say(SeenFinished([made.key]))
    if not was_stored:
        ann.batch(*specs)
    ann.change(Cancel, [source.key])
    if restarts_again:
        desk = desk.restarted()
        desk.client(1)
    desk.worker("a")
    desk.wait(8)
    basis = basis_of([])
    for checksum, spec in enumerate([source, between, made], 1):
        assert desk.cluster.result(spec.key).task.state == RUNNING
        desk.handle(events.WorkerSpoke("a", [Done(spec.key, spec.key, MIB, checksum, basis, 0.1)]))
        basis = basis_of([checksum])
    assert desk.cluster.result(made.key).ready
    for spec in source, unfinished:
        assert desk.cluster.result(spec.key).error.cause is Cause.CANCELLED


@pytest.mark.parametrize("detach_was_written", [False, True])
def test_a_fired_task_whose_end_was_not_written_does_not_run_again(detach_was_written):
    def fire(client):
        client.change(Detach, keys)
        client.change(Release, keys)

    desk = Desk()
    desk.worker("a", slots=2)
    ann = desk.client(1)
    keys = ended, unfinished = [ann.submit(), ann.submit()]
    desk.syncing = detach_was_written
    fire(ann)
    desk.syncing = False
    finish(desk, "a", ended, 111)
    assert ended not in desk.cluster.tasks  # so its copy was freed
    desk = desk.restarted()
    desk.worker("a", slots=2, recent=[(ended, 111, basis_of([]), 0)])
    ann = desk.client(1)
    if not detach_was_written:
        fire(ann)
    desk.wait(2)
    assert [run.key for run in desk.heard("a", Run)] == [unfinished]
    assert set(desk.cluster.tasks) == set(desk.restarted().cluster.tasks) == {unfinished}
