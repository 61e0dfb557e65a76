"""Runs whose tasks have moved on, and the leases that fence them."""

from unittest.mock import ANY

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.core.scheduler.base.tuning import LEASE_SHARE, LONGEST_LEASE_SECONDS
from slackwater.core.state.records import Wait
from slackwater.protocol import clients, workers
from slackwater.protocol.tasks import Lease, Renew
from tests.core import graph_rig
from tests.core.desk import Desk
from tests.core.graph_rig import copy_of, holders, sent, state


class Rig(graph_rig.Rig):
    is_syncing = True

    def settle(self):
        if self.is_syncing:
            self.history.take()
            self.history.confirm(self.history.taken)
        super().settle()


def leased_run(rig):
    rig.pass_time(0.25)  # in which its worker is journalled
    result = rig.submit()
    rig.say(first := result.task.worker, Renew(0.0))
    rig.join("other")
    return result, first


def test_a_task_starts_elsewhere_only_once_the_lease_has_run_out():
    rig = Rig("a")
    result, first = leased_run(rig)
    (lease,) = sent(first, Lease)
    rig.hang_up("a")
    rig.pass_time(lease.seconds)
    assert state(result) == "waiting"
    rig.pass_time(1)
    assert result.task.worker.name == "other"


def test_a_task_starts_elsewhere_only_once_the_journal_says_that_its_worker_was_given_up():
    rig = Rig("a")
    result, _ = leased_run(rig)
    rig.is_syncing = False
    rig.freeze("a")
    assert state(result) == "waiting"
    rig.is_syncing = True
    rig.settle()
    assert state(result) == "running"


def test_a_worker_that_is_seen_to_be_gone_is_not_waited_for():
    rig = Rig("a")
    result, _ = leased_run(rig)
    rig.kill("a")
    rig.settle()
    assert result.task.worker.name == "other"


def test_a_run_goes_on_if_its_worker_is_back_within_the_lease():
    rig = Rig("a")
    result, _ = leased_run(rig)
    rig.hang_up("a")
    back = rig.join("a", running=[result])
    assert result.task.worker is back and not sent(back, workers.Recall)
    assert not sent(rig.cluster.workers["other"], workers.Run)


@pytest.mark.parametrize("asked", [10.0, 1000.0])
def test_a_slow_link_gets_a_longer_lease_which_is_honoured(asked):
    rig = Rig("a")
    result, first = leased_run(rig)
    rig.say(first, Renew(0.0, asked))
    seconds = sent(first, Lease)[-1].seconds
    assert seconds == min(asked, LONGEST_LEASE_SECONDS)
    rig.freeze("a")
    rig.pass_time(seconds - rig.cluster.now)
    assert state(result) == "waiting"
    rig.pass_time(seconds / LEASE_SHARE - seconds + 1)
    assert state(result) == "running"


@pytest.mark.parametrize("second_is_lost", [False, True])
def test_a_superseded_run_is_killed_and_never_adopted(second_is_lost):
    rig = Rig("a")
    result, _ = leased_run(rig)
    rig.freeze("a")
    if second_is_lost:  # it may have truncated the file that the first has open
        rig.kill("other")
    rig.obedient = False
    back = rig.join("a", running=[result])
    assert sent(back, workers.Recall) == [
        workers.Recall([result.key], stop=True, at_once=True, runs=ANY)
    ]
    assert result.task.worker is not back and not sent(back, workers.Run)
    rig.say(back, workers.Returned([result.key]))
    assert state(result) == "running"


def test_a_first_runs_result_does_not_end_a_task_that_has_started_again():
    rig = Rig("a")
    result, _ = leased_run(rig)
    rig.freeze("a")
    rig.join("a", [workers.Held(result.key, 1, MIB, 7, 0, False)])
    assert state(result) == "running" and not holders(result)


def test_a_task_that_is_wanted_again_waits_until_its_stopped_run_has_unwound():
    rig = Rig("a", "b")
    rig.obedient = False
    result = rig.submit()
    first = result.task.worker
    rig.engine.lifecycle.undo(result.task)
    rig.engine.lifecycle.activate(result)
    rig.pass_time(3)
    assert state(result) == "waiting"
    rig.say(first, workers.Returned([result.key]))
    assert state(result) == "running"


def overtaken_second_run(rig):
    """The original is back while it is being made again."""
    model = rig.made()
    original = copy_of(model)
    rig.join("other")
    rig.freeze("a")
    second = model.task.worker
    rig.join("a", [original])
    assert state(model) == "running" and holders(model) == {"a"}
    return model, second


@pytest.mark.parametrize("checksum", [None, 7])
def test_an_original_is_ready_once_the_second_run_has_finished(checksum):
    rig = Rig("a")
    model, _ = overtaken_second_run(rig)
    first = model.checksum
    rig.finish(model, checksum)
    assert model.ready and model.checksum == first and "a" in holders(model)


def test_an_original_is_ready_at_once_if_the_second_run_had_not_begun():
    rig = Rig("a")
    model, second = overtaken_second_run(rig)
    rig.say(second, workers.Returned([model.key]))
    assert model.ready


def test_a_second_run_that_is_killed_is_made_good_although_the_original_is_back():
    rig = Rig("a")
    model = rig.made()
    original = copy_of(model)
    rig.join("other")
    rig.freeze("a")
    rig.kill("other")
    rig.join("third")
    rig.join("a", [original])
    assert state(model) == "running"
    rig.finish(model)
    assert model.ready


def test_an_original_waits_for_a_second_run_however_long_that_takes():
    rig = Rig("a")
    model, second = overtaken_second_run(rig)
    rig.pass_time(1000)
    assert state(model) == "running"
    assert sent(second, workers.Run)[-1].repeats
    assert sent(second, workers.Recall) == [
        workers.Recall([model.key], True, deserted=True, runs=ANY)
    ]


def test_a_second_run_may_be_made_good_beside_the_original():
    rig = Rig("a")
    model, _ = overtaken_second_run(rig)
    rig.kill("other")
    rig.settle()
    assert (state(model), model.task.worker.name) == ("running", "a")
    rig.say(model.task.worker, workers.Returned([model.key], made=model.checksum))
    assert model.ready


def test_an_original_that_reaches_the_worker_of_the_second_run_waits_for_that():
    """The fetch of a second copy was under way when the holder froze."""
    rig = Rig("a")
    model = rig.made()
    second = rig.join("other")
    rig.freeze("a")
    rig.say(second, workers.Fetched(model.key, 99, model.checksum, MIB))
    assert state(model) == "running" and holders(model) == {"other"}
    rig.say(second, workers.Returned([model.key], made=model.checksum))
    assert model.ready


def test_an_original_waits_for_a_second_run_beside_it_through_a_reconnection():
    rig = Rig("a")
    model, _ = overtaken_second_run(rig)
    rig.kill("other")
    rig.settle()
    again = rig.join("a", [copy_of(model)], running=[model])
    rig.pass_time(3)
    assert not model.ready
    rig.say(again, workers.Returned([model.key], made=model.checksum))
    assert model.ready


def needless_second_run(rig):
    """Nothing waits for it, as its task is repeatable."""
    model = rig.made(repeatable=True)
    original, second = copy_of(model), rig.join("other")
    rig.freeze("a")
    rig.join("a", [original])
    assert state(model) == "finished" and model.key in second.strays
    return model, second


def test_a_stray_keeps_its_slot():
    rig = Rig("a")
    model, second = needless_second_run(rig)
    rig.pass_time(1)
    for _ in range(4):
        assert rig.made().holders.keys() == {rig.cluster.workers["a"]}
    rig.say(second, workers.Returned([model.key]))
    assert rig.submit(on="other").task.worker is second


def test_a_stray_is_stopped_when_its_task_is_cancelled():
    rig = Rig("a")
    model, second = needless_second_run(rig)
    rig.pass_time(1)
    assert not any(each.stop for each in sent(second, workers.Recall))
    rig.cancel(model)
    rig.pass_time(1)
    assert sent(second, workers.Recall)[-1] == workers.Recall([model.key], stop=True, runs=ANY)


@pytest.mark.parametrize("was_given_up", [False, True])
def test_a_restarted_scheduler_knows_which_workers_were_given_up(was_given_up):
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.wait(0.5)
    desk.handle(WorkerSpoke("a", [Renew(0.0)]))
    if was_given_up:
        desk.handle(Closed("a"))
    desk.wait(6)
    for _ in range(2):  # the first order to end it is lost
        desk = desk.restarted()
        desk.worker("a", running=[key])
        desk.wait(2)
        assert [each.at_once for each in desk.heard("a", workers.Recall)] == [True] * was_given_up


@pytest.mark.parametrize("was_given_up", [False, True])
def test_a_worker_that_was_given_up_gets_no_lease_before_its_runs_are_judged(was_given_up):
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.wait(0.5)
    desk.handle(WorkerSpoke("a", [Renew(0.0)]))
    if was_given_up:
        desk.handle(Closed("a"))
    desk.wait(6 if was_given_up else 1)
    later = desk.restarted()
    later.worker("a", running=[key])
    later.machine.engine.worker_said(later.cluster.workers["a"], [Renew(0.0)])
    later.wait(2)
    assert not later.cluster.recovering and bool(later.heard("a", Lease)) != was_given_up


def test_a_worker_gets_no_lease_until_a_later_scheduler_would_know_of_it():
    desk = Desk()
    desk.worker("a")
    desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [Renew(0.0)]))
    while not desk.heard("a", Lease):
        desk.wait(0.25)
    assert desk.restarted().machine.durable.roster == ["a"]


def test_each_run_has_a_number_of_its_own_which_a_later_scheduler_adopts():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Returned([key])]))
    first, second = (run.number for run in desk.heard("a", workers.Run))
    assert 0 < first < second
    desk = desk.restarted()
    desk.worker("a", running=[key], runs=[second])
    client = desk.client(1)
    desk.wait(2)
    desk.handle(WorkerSpoke("a", [workers.Returned([key], runs=[first])]))
    assert not desk.heard("a", workers.Run)  # that was no word of the run on record
    client.change(clients.Cancel, [key])
    assert desk.heard("a", workers.Recall)[0].runs == [second]


def test_a_wait_that_nothing_will_end_is_noticed():
    rig = Rig("a")
    rig.engine.states.waits.add(rig.submit().key, Wait.STRAY)
    with pytest.raises(AssertionError, match="leaked"):
        rig.engine.validate()


def test_a_new_workers_first_lease_waits_for_the_disk_and_for_no_tick():
    desk = Desk()
    desk.worker("a")
    desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [Renew(0.0)]))
    assert desk.heard("a", Lease)
    assert desk.restarted().machine.durable.roster == ["a"]
