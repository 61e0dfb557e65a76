"""The state folder as a holder: when it stands in for the last worker, and when it is damaged."""

import pytest
from core.desk import Desk

from slackwater.core.scheduler.base import events
from slackwater.protocol import workers
from slackwater.protocol.base import Cause, basis_of
from slackwater.protocol.coordination import Process


def _with_a_literal(**settings):
    desk = Desk(**settings)
    key = desk.client(1).literal(bytes(5_000))
    desk.worker("a", inventory=[workers.Held(key, 1, 5_000, 7, -1, False)])
    return desk, desk.cluster.result(key)


def _stop(desk):
    desk.handle(events.WorkerSpoke("a", [workers.Health(draining=True, dismissed=True)]))
    desk.wait(1)


@pytest.mark.parametrize("whole", [True, False])
def test_the_last_worker_drops_a_literal_only_once_it_is_read_back_whole(whole):
    desk, result = _with_a_literal(store="/store")
    _stop(desk)
    assert result.holders and not desk.heard("a", workers.Stop)
    desk.handle(events.ReadBack(result.key, whole))
    desk.wait(12)
    assert desk.heard("a", workers.Stop) and bool(result.holders) != whole


def test_the_last_worker_stops_with_a_small_result_that_the_journal_lacks():
    desk = Desk(store="/store")
    desk.worker("a")
    key = desk.client(1).submit()
    desk.syncing = False
    done = workers.Done(key, 1, 5, 7, basis_of([]), 10.0, data=b"small")
    desk.handle(events.WorkerSpoke("a", [done]))
    _stop(desk)
    desk.wait(12)
    result = desk.cluster.result(key)
    assert result.kept and result.holders and desk.heard("a", workers.Stop)


def test_a_worker_that_holds_only_what_the_journal_has_is_not_at_risk():
    desk, _ = _with_a_literal()
    _stop(desk)
    desk.wait(30)
    assert desk.heard("a", workers.Stop) == [workers.Stop(is_at_risk=False)]


def _damaged_while_its_holder_is_away():
    desk, result = _with_a_literal(holder_timeout=30.0)
    desk.handle(events.Closed("a"))
    desk.worker("b", process=2)
    desk.wait(15)
    desk.handle(events.LiteralDamaged(result.key))
    return desk, result


def test_a_damaged_literal_waits_for_an_absent_holder_until_that_is_overdue():
    desk, result = _damaged_while_its_holder_is_away()
    assert result.error is None
    assert [each.worker.name for each in desk.machine.engine.failures.awaited()] == ["a"]
    assert not desk.client(2).ask("status").error
    desk.wait(16)
    desk.handle(events.LiteralDamaged(result.key))
    assert result.error.cause is Cause.LOST


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_literal_is_back_for_good_once_it_is_mended(restarts):
    desk = Desk()
    ann = desk.client(1)
    taker = ann.submit([key := ann.literal(bytes(5_000))])
    desk.handle(events.LiteralDamaged(key))
    desk.wait(1)
    if restarts:
        desk = desk.restarted()
        desk.client(1), desk.wait(1)
    assert desk.cluster.result(taker).error.cause is Cause.LOST
    desk.handle(events.LiteralMended(key))
    desk.wait(1)
    assert desk.cluster.result(key).ready and not desk.cluster.result(taker).error
    desk = desk.restarted()
    desk.client(1), desk.worker("a"), desk.wait(1)
    assert desk.cluster.result(key).ready and not desk.cluster.result(taker).error


def test_a_damaged_literal_fails_once_the_only_worker_has_ended():
    desk, process = Desk(holder_timeout=30.0), Process("machine", 1, 0)
    key = desk.client(1).literal(bytes(5_000))
    desk.worker("a", identity=process, inventory=[workers.Held(key, 1, 5_000, 7, -1, False)])
    desk.handle(events.Closed("a"))
    desk.handle(events.ProcessEnded(process))
    desk.wait(40)
    desk.handle(events.LiteralDamaged(key))
    error = desk.cluster.result(key).error
    assert error and error.cause is Cause.LOST


@pytest.mark.parametrize("restarts", [False, True])
def test_with_no_worker_a_damaged_literal_waits_only_for_the_holder_timeout(restarts):
    desk, result = _with_a_literal(holder_timeout=30.0)
    desk.handle(events.Closed("a"))
    desk.wait(1)
    if restarts:
        desk = Desk(desk.journal, desk.now + 1, holder_timeout=30.0)
    for has_failed in False, True:
        desk.wait(20)
        desk.handle(events.LiteralDamaged(result.key))
        assert bool(desk.cluster.result(result.key).error) == has_failed
