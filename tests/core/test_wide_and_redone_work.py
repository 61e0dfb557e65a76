"""How tasks with resources are placed, and when a job is taken to stand still."""

import pytest
from core.graph_rig import Rig, sent, state

from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.placement import earmarks
from slackwater.core.scheduler.tasks.kept_quota import KeptQuota
from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Recall, Returned


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def join_with_four_slots(rig, name):
    worker = rig.join(name, slots=4)
    worker.all_slots = 4
    rig.engine.membership.fit_slots(worker)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_job_is_redone_though_a_worker_that_it_never_used_keeps_restarting(monkeypatch, restarts):
    monkeypatch.setattr(KeptQuota, "is_crowded", True)  # as with another user's data
    monkeypatch.setattr(tuning, "MOST_SETBACKS", 3)
    monkeypatch.setattr(tuning, "STANDSTILL_SECONDS", 0.0)
    rig = Rig("a")
    chain = [rig.made(on="a")]
    for _ in range(12):
        chain.append(rig.made(chain[-1], on="a"))
    total = rig.submit(chain[-1], on="a")
    rig.release(*chain)
    rig.kill("a")
    rig.join("a")
    rig.pass_time(rig.cluster.settings.worker_timeout + 1)
    for each in chain:
        if total.error:
            break
        rig.finish(each)
        if restarts:
            rig.join("idle")
            rig.kill("idle")
        rig.pass_time(rig.cluster.settings.worker_timeout + 1)
    assert (total.error, state(total)) == (None, "running")


def test_a_job_that_gains_more_than_each_loss_takes_is_not_failed(monkeypatch):
    monkeypatch.setattr(KeptQuota, "is_crowded", True)
    monkeypatch.setattr(tuning, "MOST_SETBACKS", 3)
    monkeypatch.setattr(tuning, "STANDSTILL_SECONDS", 0.0)
    rig = Rig("a", "flaky")
    small, parts = rig.made(on="flaky"), [rig.made(on="a") for _ in range(24)]
    total = rig.submit(small, *parts, on="a")
    rig.release(small, *parts)
    rig.kill("a")
    rig.join("a")
    for _ in range(8):  # three parts are gained, and one is lost and made again
        rig.kill("flaky")
        rig.join("flaky")
        rig.pass_time(rig.cluster.settings.worker_timeout + 1)
        assert total.error is None
        for _ in range(3):
            rig.finish(next(each for each in parts if state(each) == "running"))
        rig.finish(small)
    assert state(total) == "running"


def test_a_task_with_four_slots_starts_among_another_users_tasks_with_two():
    rig = Rig()
    join_with_four_slots(rig, "a")
    anns = [rig.submit(resources={"slots": 2}) for _ in range(30)]
    bobs = rig.submit(resources={"slots": 4}, session=rig.client("bob"))
    for _ in range(20):
        if state(bobs) != "running":
            rig.finish(next(each for each in anns if state(each) == "running"))
            rig.pass_time(5)
    assert state(bobs) == "running"


def test_tasks_with_a_resource_do_not_wait_for_a_long_task_while_a_worker_is_idle():
    rig = Rig()
    busy, idle = rig.join("a", db=2), rig.join("b", db=2)
    long = rig.submit(on="a", group="long")
    short = [rig.submit(resources={"db": 1}) for _ in range(6)]
    for _ in range(20):
        rig.pass_time(5)
        recalled = {key for each in sent(busy, Recall) for key in each.keys} - {long.key}
        if keys := [key for key in sorted(recalled) if key in busy.assigned]:
            rig.say(busy, Returned(keys))
        for each in short:
            if state(each) == "running" and each.task.worker is idle:
                rig.finish(each)
    assert all(each.ready for each in short)


def test_a_wide_task_that_waits_for_an_endless_one_does_not_stop_narrow_ones_for_good():
    rig = Rig()
    rig.join("a", db=2)
    rig.submit(resources={"db": 1}, group="endless")
    wide, narrow = rig.submit(resources={"db": 2}), rig.submit(resources={"db": 1})
    rig.pass_time(1)
    later = rig.submit(resources={"db": 1})
    rig.finish(narrow)
    rig.pass_time(1)
    assert (state(wide), state(later)) == ("reserving", "reserving")
    rig.pass_time(earmarks.FIRST_SECONDS)
    assert state(later) == "running"


def test_a_task_that_is_wider_than_its_users_most_is_refused():
    rig = Rig()
    join_with_four_slots(rig, "a")
    rig.session.principal.max_slots, rig.cluster.users.any_bounded = 2, True
    wide = rig.submit(resources={"slots": 4})
    rig.pass_time(1)
    assert wide.error.cause is Cause.REFUSED and "max_slots of 2" in wide.error.text


def test_unequal_parts_of_one_gpu_run_together():
    rig = Rig()
    rig.join("a", GPU=1)
    parts = [rig.submit(resources={"GPU": each}) for each in (0.75, 0.25)]
    assert [state(each) for each in parts] == ["running"] * 2
