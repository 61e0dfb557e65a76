"""A cluster that runs out of room."""

import pytest
from core.graph_rig import Rig, state

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options
from slackwater.protocol.tasks import Done
from slackwater.protocol.workers import Fetched, Health, Held, Seceded
from tests.core.desk import Desk


def nearly_full():
    """Ann has filled a worker that takes 100 MiB, and has one more part to make."""
    rig = Rig("a", health=Health(room=60 * MIB, disk_room=40 * MIB))
    parts = []
    for _ in range(10):
        parts.append(rig.submit(group="part"))
        rig.finish(parts[-1], size=10 * MIB)
    return rig, parts, rig.submit(group="part")


def test_a_task_that_would_overfill_the_cluster_waits_until_there_is_room():
    rig, parts, last = nearly_full()
    assert state(last) == "held back"
    rig.release(parts[0])
    rig.pass_time(0.5)
    assert state(last) == "running"


def test_the_job_fails_after_the_timeout_and_keeps_what_it_has_made():
    rig, parts, last = nearly_full()
    rig.pass_time(rig.cluster.settings.full_timeout - 1)
    assert state(last) == "held back"
    rig.pass_time(2)
    assert last.error.cause is Cause.NO_ROOM
    assert "Of 100 MiB, ann keeps 100" in last.error.text
    assert all(part.ready for part in parts)


def test_another_users_small_job_runs_meanwhile_and_does_not_prolong_the_wait():
    rig, _, last = nearly_full()
    bob = rig.client("bob")
    for _ in range(16):
        small = rig.made(session=bob)
        rig.release(small)
        rig.pass_time(1)
    assert state(last) == "failed"


def test_nothing_fails_while_a_running_task_is_about_to_free_room():
    rig, parts, last = nearly_full()
    total = rig.submit(*parts[:2], group="sum")
    rig.release(*parts[:2])
    rig.pass_time(60)
    rig.finish(total, size=100)
    rig.pass_time(0.5)
    assert state(last) == "running"


def queue_parts(rig, count, session=None):
    """Submits parts of 10 MiB all at once, and finishes as many as are let run."""
    parts = [rig.submit(group="part", session=session) for _ in range(count)]
    for part in parts:
        rig.pass_time(0.25)
        if state(part) == "running":
            rig.finish(part, size=10 * MIB)
    return parts


def cluster_of_200_mib():
    return Rig("a", health=Health(room=100 * MIB, disk_room=100 * MIB))


def test_a_user_who_is_alone_may_fill_the_cluster():
    assert sum(part.ready for part in queue_parts(cluster_of_200_mib(), 30)) == 20


def test_a_fifth_is_kept_for_others_whose_jobs_then_go_through():
    rig = cluster_of_200_mib()
    bob = rig.client("bob")
    parts = queue_parts(rig, 30)
    assert sum(part.ready for part in parts) == 16
    assert all(part.ready for part in queue_parts(rig, 3, bob))
    rig.pass_time(16)
    assert "the rest is kept for other users" in parts[-1].error.text


@pytest.mark.parametrize(("bob_works", "made"), [(False, 19), (True, 16)])
def test_that_fifth_is_lent_to_a_job_that_fits_while_the_others_are_idle(bob_works, made):
    rig = cluster_of_200_mib()
    bob = rig.client("bob")
    if bob_works:
        rig.submit(session=bob, on="elsewhere")
    assert sum(part.ready for part in queue_parts(rig, 19)) == made


def test_an_operators_quota_binds_in_an_empty_cluster_and_frees_with_releases():
    rig = Rig("a")
    rig.session.principal.kept_quota = 50 * MIB
    parts = queue_parts(rig, 8)
    assert sum(part.ready for part in parts) == 5
    rig.release(parts[0])
    rig.pass_time(0.5)
    rig.finish(parts[5], size=10 * MIB)
    rig.pass_time(16)
    assert "ann keeps 50 MiB of results, of a quota of 50 MiB" in parts[-1].error.text


def test_a_child_fails_if_the_tasks_that_wait_for_it_fill_every_worker():
    rig = Rig("a")
    worker, parent = rig.cluster.workers["a"], rig.submit()
    rig.say(worker, Seceded(parent.key), Health(paused="tasks are using it", stalled=True))
    other, child = rig.submit(), rig.submit(depth=1)
    rig.pass_time(rig.cluster.settings.full_timeout + 1)
    assert "nested in 1 waiting tasks" in child.error.text
    assert (state(parent), state(other)) == ("running", "queued")


def run_all(rig, results, size):
    for _ in results:
        rig.pass_time(0.25)
        for each in [each for each in results if state(each) == "running"]:
            rig.finish(each, size=size)


def past_a_quota_by_new_names():
    rig = Rig("a", "b")
    rig.session.principal.kept_quota = 45 * MIB
    parts = [rig.submit(group=f"load {number}") for number in range(12)]
    run_all(rig, parts, 10 * MIB)
    return rig, parts


def test_new_function_names_pass_a_quota_by_one_result_at_most():
    rig, parts = past_a_quota_by_new_names()
    assert sum(part.ready for part in parts) == 5
    rig.pass_time(16)
    assert "of a quota of 45 MiB" in parts[-1].error.text


def test_a_user_past_a_quota_can_still_reduce_results_and_set_workers_up():
    rig, parts = past_a_quota_by_new_names()
    assert state(rig.submit(parts[0], group="len")) == "running"
    assert state(rig.submit(on="a", group="set-up", sets_up=True)) == "running"


def test_new_function_names_do_not_take_the_fifth_that_is_kept_for_others():
    rig = cluster_of_200_mib()
    rig.submit(session=rig.client("bob"), on="elsewhere")
    parts = [rig.submit(group=f"load {number}") for number in range(20)]
    run_all(rig, parts, 10 * MIB)
    assert sum(part.ready for part in parts) == 17


def test_a_guess_at_a_size_fails_no_task_and_holds_none_back_for_ever():
    rig = Rig("a", "b")
    rig.session.principal.kept_quota = 100 * MIB
    rig.finish(large := rig.submit(), size=60 * MIB)
    rig.pass_time(0.25)
    waits, wakes = rig.submit(group="waits"), rig.submit(group="wakes")
    assert (large.ready, state(waits), state(wakes)) == (True, "running", "held back")
    rig.pass_time(rig.cluster.settings.full_timeout + 1)
    assert (state(waits), state(wakes)) == ("running", "running")


@pytest.mark.parametrize("returns", [True, False])
def test_a_job_waits_for_the_room_of_a_worker_that_is_cut_off(returns):
    rig = Rig("a", "b", health=Health(room=60 * MIB, disk_room=40 * MIB))
    rig.freeze("b")
    for _ in range(10):
        rig.finish(rig.submit(group="part"), size=10 * MIB)
    last = rig.submit(group="part")
    rig.pass_time(4 * rig.cluster.settings.full_timeout)
    assert state(last) == "held back"
    if returns:
        rig.join("b")
    rig.pass_time(rig.cluster.settings.holder_timeout)
    assert state(last) == ("running" if returns else "failed")


def full_after_a_notice(*names):
    """Worker b was stopped in good order, and a has since filled."""
    rig = Rig("a", "b", health=Health(room=60 * MIB, disk_room=40 * MIB))
    rig.cluster.workers["b"].retiring = True
    rig.kill("b")
    for name in names:
        rig.join(name)
    while state(last := rig.submit(group="part")) == "running":
        rig.finish(last, size=10 * MIB)
    return rig, last


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_job_waits_for_the_replacement_of_a_worker_that_had_notice(is_replaced):
    rig, last = full_after_a_notice()
    rig.pass_time(4 * rig.cluster.settings.full_timeout)
    assert state(last) == "held back"
    if is_replaced:
        rig.join("c")
    rig.pass_time(rig.cluster.settings.holder_timeout)
    assert state(last) == ("running" if is_replaced else "failed")


def test_a_refused_task_has_the_whole_timeout_once_replacements_have_come():
    rig = Rig("a", "b", health=Health(room=60 * MIB, disk_room=40 * MIB))
    rig.cluster.workers["b"].retiring = True
    rig.kill("b")
    task, capacity, worker = rig.submit(on="a").task, rig.engine.capacity, rig.cluster.workers["a"]
    assert capacity.may_retry(task, worker)
    rig.pass_time(4 * rig.cluster.settings.full_timeout)
    rig.join("c")
    assert capacity.may_retry(task, worker)
    rig.pass_time(rig.cluster.settings.full_timeout + 1)
    assert not capacity.may_retry(task, worker)


def test_a_job_does_not_wait_for_a_worker_that_has_been_replaced():
    rig, last = full_after_a_notice("c")
    rig.pass_time(rig.cluster.settings.full_timeout + 2)
    assert state(last) == "failed"


def test_copies_that_nobody_asked_for_take_nothing_of_a_quota():
    rig = Rig("a", "b")
    rig.session.principal.kept_quota = 100 * MIB
    for _ in range(9):
        part = rig.submit(group="part", on="a")
        rig.pass_time(0.25)
        assert state(part) == "running"
        rig.finish(part, size=10 * MIB)
        rig.say(rig.cluster.workers["b"], Fetched(part.key, 1, part.checksum, part.size))


def test_many_small_results_keep_to_a_quota():
    rig = Rig("a")
    rig.engine.validate = lambda: None  # it would visit every task for each
    rig.session.principal.kept_quota = 2 * MIB
    for _ in range(2_200):
        rig.cluster.now += 0.01
        if state(row := rig.submit(group="row")) != "running":
            break
        rig.finish(row, size=1_000)
    assert state(row) == "held back" and rig.cluster.stored > 1.99 * MIB


def test_a_gang_keeps_to_a_quota():
    rig = Rig("a", "b")
    rig.session.principal.kept_quota = 10 * MIB
    rig.finish(rig.submit(), size=11 * MIB)
    ranks = [rig.submit(gang=(1, 2)) for _ in range(2)]
    rig.pass_time(rig.cluster.settings.full_timeout + 2)
    assert [each.error and each.error.cause for each in ranks] == [Cause.NO_ROOM] * 2


def test_small_results_of_many_jobs_keep_to_a_quota():
    rig = Rig("a")
    rig.engine.validate = lambda: None  # it would visit every task for each
    rig.session.principal.kept_quota = 2 * MIB
    sessions = [rig.client("ann") for _ in range(5)]
    for number in range(2_200):
        rig.cluster.now += 0.01
        if state(row := rig.submit(group="row", session=sessions[number % 5])) != "running":
            break
        rig.finish(row, size=1_000)
    assert state(row) == "held back" and rig.cluster.stored > 1.99 * MIB


@pytest.mark.parametrize(("sizes", "starts"), [([4, 4, 4], False), ([8, 0, 0], True)])
def test_a_gang_passes_a_quota_by_one_result_at_most(sizes, starts):
    ann = (desk := Desk()).client(1)
    desk.worker("a", slots=3)
    desk.cluster.sessions[1].principal.kept_quota = 18 * MIB
    earlier = [ann.submit(options=Options(gang=(1, 3))) for _ in sizes]
    desk.wait(1)
    for key, size in zip(earlier, sizes, strict=True):
        desk.handle(WorkerSpoke("a", [Done(key, 1, size * MIB + 8, 7, 0, 0.1)]))
    ranks = [ann.submit(options=Options(gang=(2, 3))) for _ in sizes]
    desk.wait(1)
    assert [state(desk.cluster.result(key)) == "running" for key in ranks] == [starts] * 3


def test_a_kept_gang_tells_the_size_of_the_next_after_a_restart():
    ann = (desk := Desk()).client(1)
    desk.worker("a", slots=3)
    ann.ask("set_user", name="ann", kept_quota=18 * MIB)
    earlier = [ann.submit(options=Options(gang=(1, 3))) for _ in range(3)]
    desk.wait(1)
    desk.handle(WorkerSpoke("a", [Done(key, 1, 4 * MIB, 7, 0, 0.1) for key in earlier]))
    desk.wait(3)
    ann = (desk := desk.restarted()).client(2)
    desk.worker("a", slots=3, inventory=[Held(key, 1, 4 * MIB, 7, 0, False) for key in earlier])
    desk.client(1)
    desk.wait(5)
    ranks = [ann.submit(options=Options(gang=(2, 3))) for _ in range(3)]
    desk.wait(1)
    assert [state(desk.cluster.result(key)) for key in ranks] == ["held back"] * 3


def test_after_a_first_gang_has_passed_a_quota_nothing_adds_to_it():
    ann = (desk := Desk()).client(1)
    desk.worker("a", slots=4)
    desk.cluster.sessions[1].principal.kept_quota = 15 * MIB
    ranks = [ann.submit(options=Options(gang=(1, 4))) for _ in range(4)]
    desk.wait(1)
    for key in ranks:
        desk.handle(WorkerSpoke("a", [Done(key, 1, 10 * MIB, 7, 0, 0.1)]))
    later = [ann.submit(options=Options(gang=(2, 4))) for _ in range(4)]
    desk.wait(1)
    assert desk.cluster.stored == 40 * MIB
    assert [state(desk.cluster.result(key)) for key in later] == ["held back"] * 4
