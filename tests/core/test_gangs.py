"""Gangs through reconnections, restarts and retries."""

import pytest
from core.desk import Desk

from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.core.scheduler.base.tuning import RETURN_SECONDS
from slackwater.core.state.records import RUNNING
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options, Retry
from slackwater.protocol.tasks import Done, Erred, Recall, Renew, Run


def desk_with_workers(desk=None, **fields):
    desk = desk or Desk()
    ann = desk.client(1)
    for process, name in enumerate("ab", 1):
        desk.worker(name, **{"process": process} | fields)
        desk.handle(WorkerSpoke(name, [Renew(1)]))
    return desk, ann


def gang(ann, *inputs):
    specs = [
        ann.spec(inputs * (name == "a"), options=Options(workers=[name], gang=(1, 2)))
        for name in "ab"
    ]
    assert ann.batch(*specs) is None
    ann.desk.wait(0.5)
    return [spec.key for spec in specs]


def runs(desk):
    return [run.key for name in "ab" for run in desk.heard(name, Run)]


def causes(desk, keys):
    return [(error := desk.cluster.result(key).error) and error.cause for key in keys]


@pytest.mark.parametrize("had_arrived", [True, False])
def test_ranks_go_on_if_a_worker_is_back_within_its_lease(had_arrived):
    desk, ann = desk_with_workers()
    ranks = gang(ann)
    desk.handle(Closed("a"))
    desk.wait(1)
    desk.worker("a", running=ranks[:had_arrived])
    desk.wait(1)
    assert [desk.cluster.tasks[key].state for key in ranks] == [RUNNING] * 2
    assert len(desk.heard("a", Run)) == 2 - had_arrived and not desk.heard("b", Recall)


def test_ranks_fail_once_the_lease_has_run_out():
    desk, ann = desk_with_workers()
    ranks = gang(ann)
    desk.handle(Closed("a"))
    desk.wait(desk.cluster.settings.longest_outage + 30)
    assert causes(desk, ranks) == [Cause.CRASHED] * 2


def test_ranks_that_died_with_the_scheduler_do_not_start_again():
    desk, ann = desk_with_workers()
    ranks = gang(ann)
    assert runs(desk) == ranks
    desk, _ = desk_with_workers(desk.restarted(), process=9)
    desk.wait(20)
    assert causes(desk, ranks) == [Cause.CRASHED] * 2 and not runs(desk)


def failed_gang():
    desk, ann = desk_with_workers()
    ranks = gang(ann, source := ann.submit(options=Options(workers=["a"])))
    desk.handle(WorkerSpoke("a", [Erred(source, Failure(Cause.RAISED, "OSError"))]))
    desk.wait(1)
    assert causes(desk, ranks) == [Cause.RAISED, Cause.CRASHED]
    return desk, ann, source, ranks


def finish(desk, key):
    desk.handle(WorkerSpoke("a", [Done(key, 1, 1, 7, 0, 0.1, data=b"x")]))
    desk.wait(1)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_retry_of_all_the_ranks_starts_them(restarts):
    desk, ann, source, ranks = failed_gang()
    if restarts:
        desk, ann = desk_with_workers(desk.restarted())
    ann.change(Retry, ranks)
    desk.wait(10)
    finish(desk, source)
    assert [key for key in runs(desk) if key != source] == ranks


def test_ranks_that_a_retry_left_failed_stay_so_after_a_restart():
    desk, ann, source, ranks = failed_gang()
    ann.change(Retry, [source, ranks[0]])
    finish(desk, source)
    desk, _ = desk_with_workers(desk.restarted())
    desk.wait(20)
    assert causes(desk, ranks) == [Cause.RAISED, Cause.CRASHED] and not runs(desk)


@pytest.mark.parametrize("returns", [True, False])
def test_one_that_has_not_started_waits_for_a_worker_that_is_away(returns):
    desk, ann = desk_with_workers()
    desk.handle(Closed("b"))
    keys = gang(ann)
    desk.wait(RETURN_SECONDS - 2)
    assert causes(desk, keys) == [None, None]
    if returns:
        desk.worker("b", process=3)
    desk.wait(3)
    assert runs(desk) == keys if returns else causes(desk, keys) == [Cause.CRASHED] * 2
