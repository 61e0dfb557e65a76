"""A night ends with nobody awake, though machines vanish unseen or can't run its tasks."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.naming.coordination import SILENT_SECONDS
from slackwater.protocol import coordination as steps
from slackwater.protocol.base import Cause
from slackwater.protocol.coordination import Process
from slackwater.protocol.tasks import Renew, Returned
from tests.core.desk import Desk
from tests.core.graph_rig import Rig, copy_of, state
from tests.core.test_coordination import acquire, do, outcome


@pytest.mark.parametrize("in_task", [True, False])
def test_only_a_tasks_lock_passes_on_and_only_once_its_lease_has_run_out(in_task):
    desk = Desk()
    desk.worker("spot", identity=Process("spot boot 1", 1, 0))
    ann, bob = desk.client(1), desk.client(2)
    bob.submit()
    desk.worker("other")
    desk.wait(0.5)
    for _ in range(2):
        desk.handle(events.WorkerSpoke("spot", [Renew(0.0, 20.0)]))
    holder = Process("spot boot 1", 2, 0, "spot", "spot" if in_task else "")
    assert do(ann, 1, steps.Acquire(["lock"], 1, 1, holder)).done
    acquire(bob, 1)
    lease_ends = desk.cluster.workers["spot"].lease_ends
    desk.handle(events.Closed("spot"))
    desk.handle(events.Closed(ann.link))
    desk.wait(lease_ends - desk.now - 0.1)
    assert outcome(bob, 1) is None
    desk.wait(1 if in_task else SILENT_SECONDS)
    assert outcome(bob, 1).done is in_task


def job_that_lost_its_draws():
    """Three unseeded inner results, of which a summary was read. Two left with their worker."""
    rig = Rig("a", "b")
    rig.waits = False
    draws = [rig.made(on=name, allow_other_workers=True) for name in "aab"]
    copies = [copy_of(each) for each in draws[:2]]
    rig.waits = True
    rig.collect(rig.made(*draws, on="b"))
    total = rig.submit(*draws, on="b")
    rig.release(*draws)
    rig.freeze("a")
    rig.say(total.task.worker, Returned([total.key]))
    for each in draws[:2]:
        rig.finish(each, checksum=99)
    return rig, draws, copies, total


def test_the_wait_for_a_holder_ends_and_its_late_return_is_still_of_use():
    rig, draws, copies, total = job_that_lost_its_draws()
    rig.pass_time(175)
    assert state(total) == "waiting"
    rig.pass_time(10)
    assert total.error.cause is Cause.DIVERGED and "holder_timeout" in total.error.text
    rig.pass_time(60)
    rig.join("a", holding=copies)
    rig.engine.retries.retry([total])
    rig.settle()
    assert [(each.ready, each.checksum) for each in draws] == [(True, each.key) for each in draws]
    rig.finish(total)
    rig.pass_time(1)
    assert total.ready and not any(each.holders for each in draws)


def test_nothing_is_kept_for_a_late_holder_once_the_failed_job_is_released():
    rig, draws, _, total = job_that_lost_its_draws()
    rig.pass_time(185)
    assert draws[2].holders
    rig.release(total)
    rig.pass_time(1)
    assert not draws[2].holders


def run_all(rig, results, fails):
    """Failures come at once, and the other tasks end once a cycle."""
    while any(each.task.active for each in results):
        while bad := [e for e in results if state(e) == "running" and fails(e.task)]:
            rig.raise_in(bad[0])
        for each in [each for each in results if state(each) == "running"]:
            rig.finish(each)
        rig.pass_time(0.25)


def shunned(rig):
    """Or avoided by some user."""
    return {w.name for w in rig.cluster.workers.values() if w.shunned or w in rig.cluster.avoided}


def test_one_retry_is_enough_to_get_past_a_bad_worker_which_is_then_named_and_avoided():
    rig = Rig(*"abcd")
    results = [rig.submit(retries=1) for _ in range(60)]
    run_all(rig, results, lambda task: task.worker.name == "a")
    assert all(each.ready for each in results) and shunned(rig) == {"a"}
    assert any(
        "'a'" in each and "succeed elsewhere (OSError)" in each for each in rig.cluster.warnings
    )


def test_a_bad_worker_is_avoided_though_no_task_has_retries():
    rig = Rig(*"abcd")
    for _ in range(4):
        results = [rig.submit(session=session) for session in [rig.client("ann")] * 40]
        run_all(rig, results, lambda task: task.worker.name == "a")
    assert shunned(rig) == {"a"}


def test_no_worker_is_blamed_for_tasks_whose_first_try_fails_anywhere():
    rig = Rig(*"abcd")
    results = [rig.submit(retries=1) for _ in range(60)]
    run_all(rig, results, lambda task: task.key not in rig.cluster.retries_used)
    assert all(each.ready for each in results) and not shunned(rig)


def spurned_by(rig, session, **options):
    results = [rig.submit(retries=1, session=session, **options) for _ in range(60)]
    run_all(rig, results, lambda task: task.worker.name == "a")
    rig.release(*results)


def workers_used(rig, *inputs, **options):
    used = set()
    results = [rig.submit(*inputs, **options) for _ in range(12)]
    run_all(rig, results, lambda task: used.add(task.worker.name))
    return used


@pytest.mark.parametrize("options", [{}, {"resources": {"gpu": 1}}])
def test_one_users_failures_keep_only_that_users_tasks_off_a_worker(options):
    rig = Rig()
    for name in "abcd":
        rig.join(name, gpu=1)
    bob, part = rig.client("bob"), rig.made(on="a", group="part")
    spurned_by(rig, rig.session, **options)
    assert "a" not in workers_used(rig, **options) | workers_used(rig, part, **options)
    assert "a" in workers_used(rig, session=bob, **options)
    assert workers_used(rig, on="a", **options) == {"a"}
    rig.pass_time(31)
    assert "a" in workers_used(rig, **options)


def test_a_worker_that_fails_two_users_is_shunned_by_all():
    rig = Rig(*"abcd")
    spurned_by(rig, rig.session)
    spurned_by(rig, rig.client("bob"))
    assert "a" not in workers_used(rig, session=rig.client("cat"))


def test_an_avoided_worker_is_used_once_it_is_the_only_one():
    rig = Rig(*"abcd")
    spurned_by(rig, rig.session)
    for name in "bcd":
        rig.kill(name)
    results = [rig.submit() for _ in range(20)]
    since = rig.cluster.now
    run_all(rig, results, lambda _: False)
    assert rig.cluster.now < since + 10


def test_no_task_is_left_to_the_avoided_worker_that_has_its_table():
    rig = Rig(*"abcd")
    rig.finish(table := rig.submit(on="a", group="table"), size=500 * MIB)
    rig.cluster.mark_hot(table)
    spurned_by(rig, rig.session)
    assert state(rig.submit(table)) == "running"


def test_a_task_does_not_follow_a_machine_that_keeps_crashing():
    rig = Rig("sound")
    rig.submit(on="sound")
    rig.join("sick")
    result = rig.submit()
    assert result.task.worker.name == "sick"
    for _ in range(2):
        rig.kills["sick"] += 1
        rig.join("sick")
        rig.pass_time(10)
    assert result.task.worker.name == "sound"
