"""`retire` succeeds only for a worker that can be switched off."""

import pytest
from core.desk import Desk

from slackwater.core.replicas.tuning import ORDER_SECONDS
from slackwater.core.scheduler.base.events import Closed, DiskState, Tick, WorkerSpoke
from slackwater.protocol import workers
from slackwater.protocol.base import TASK_TICKET, basis_of
from slackwater.protocol.clients import Options, Release, Want


def test_a_restarted_scheduler_tells_a_drained_worker_from_a_lost_one():
    desk = Desk()
    for number, name in enumerate(["drained", "lost", "staying"]):
        desk.worker(name, process=number)
    desk.client(1).pose("retire", workers=["drained"])
    desk.wait(0.2)
    assert desk.heard("drained", workers.Stop)
    ann = desk.restarted().client(1)
    assert not ann.ask("retire", workers=["tcp://drained:1"], missing_ok=True).error
    assert "lost before" in ann.ask("retire", workers=["lost:1"], missing_ok=True).error


def test_a_worker_that_dies_while_it_is_drained_is_not_called_retired():
    desk = Desk()
    desk.worker("a", process=1)
    ann = desk.client(1)
    ann.submit()
    desk.worker("b", process=2)
    request = ann.pose("retire", workers=["a"])
    desk.handle(Closed("a"))
    desk.wait(0.2)
    assert (
        ann.answer(request).error
        == "a was lost before it had been drained; it will be if it returns"
    )


def test_the_last_worker_to_be_stopped_finishes_its_task_first():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Health(draining=True, dismissed=True)]))
    desk.wait(10)
    assert not desk.heard("a", workers.Stop)
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 10_000, 7, basis_of([]), 10.0)]))
    desk.wait(1)
    assert desk.heard("a", workers.Stop)


def test_a_retirement_is_given_up_if_a_waiting_tasks_child_can_run_nowhere_else():
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    desk.handle(WorkerSpoke("a", [workers.Seceded(ann.submit())]))
    desk.worker("b", process=2)
    request = ann.pose("retire", workers=["a"])
    child = ann.submit(options=Options(workers=["a"]))
    desk.wait(40)
    assert ann.answer(request).error
    assert desk.heard("a", workers.Run)[-1].key == child


def _stopping_beside_a_silent_peer(restarts):
    desk = Desk()
    desk.worker("a", process=1)
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 10_000, 7, basis_of([]), 10.0)]))
    desk.worker("b", process=2)
    for _ in range(20):
        desk.now += 0.5
        desk.handle(Tick(["a"]))
    assert list(desk.cluster.workers) == ["a"]
    if restarts:
        desk = desk.restarted()
        desk.worker(
            "a", process=1, inventory=[workers.Held(key, 1, 10_000, 7, basis_of([]), False)]
        )
        desk.client(1)
    desk.handle(WorkerSpoke("a", [workers.Health(draining=True, dismissed=True)]))
    return desk


@pytest.mark.parametrize("restarts", [False, True])
def test_the_last_worker_to_be_stopped_waits_for_a_silent_peer(restarts):
    desk = _stopping_beside_a_silent_peer(restarts)
    for _ in range(40):
        desk.now += 0.5
        desk.handle(Tick(["a"]))
    assert not desk.heard("a", workers.Stop)
    assert not desk.client(1).ask("give_up", workers=["b"]).error
    desk.wait(1)
    assert desk.heard("a", workers.Stop)


def test_workers_that_are_stopped_together_do_not_wait_for_each_other():
    desk = Desk()
    ann = desk.client(1)
    for number, name in enumerate("ab"):
        desk.worker(name, process=number)
        key = ann.submit(options=Options(workers=[name]))
        desk.handle(WorkerSpoke(name, [workers.Done(key, 1, 10_000, 7, basis_of([]), 10.0)]))
    for name in "ab":
        desk.handle(WorkerSpoke(name, [workers.Health(draining=True, dismissed=True)]))
    desk.handle(Closed("a"))
    desk.wait(10)
    assert list(desk.cluster.workers) == ["b"] and desk.heard("b", workers.Stop)


def test_the_last_worker_to_be_stopped_waits_for_a_replacement():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 10_000, 7, basis_of([]), 10.0)]))
    desk.handle(WorkerSpoke("a", [workers.Health(draining=True)]))
    desk.wait(50)
    assert not desk.heard("a", workers.Stop)
    desk.worker("b", process=2)
    desk.wait(1)
    assert key in [each.key for each in desk.heard("b", workers.Acquire)]


@pytest.mark.parametrize("is_drained", [False, True])
def test_it_fails_with_the_reason_while_the_state_folder_takes_no_write(is_drained):
    desk = Desk()
    for number, name in enumerate("ab"):
        desk.worker(name, process=number)
    ann = desk.client(1)
    desk.wait(1)
    desk.syncing = False
    desk.handle(DiskState(1 << 40, "" if is_drained else "can't write"))
    request = ann.pose("retire", workers=["a"])
    desk.wait(1)
    desk.handle(DiskState(1 << 40, "can't write"))
    desk.wait(ORDER_SECONDS + 1)
    assert "can't write" in ann.answer(request).error
    desk.syncing = True
    desk.handle(DiskState(1 << 40, ""))
    desk.wait(1)
    assert desk.cluster.workers["a"].retiring == bool(desk.heard("a", workers.Stop)) == is_drained


def _stopped_with_a_waiting_parent():
    desk = Desk()
    desk.worker("a")
    parent = desk.client(1).submit()
    stop = workers.Health(draining=True, dismissed=True)
    desk.handle(WorkerSpoke("a", [workers.Seceded(parent), stop]))
    return desk, parent


@pytest.mark.parametrize("is_last", [True, False])
def test_the_last_worker_to_be_stopped_runs_only_its_own_tasks_children(is_last):
    desk, parent = _stopped_with_a_waiting_parent()
    if not is_last:
        desk.worker("b", process=2)
    desk.client(3).submit()
    child = desk.client(2).submit(options=Options(depth=1, parent=parent))
    desk.wait(1)
    assert [each.key for each in desk.heard("a", workers.Run)] == [parent] + [child] * is_last


@pytest.mark.parametrize("options", [{"resources": {"GPU": 1}}, {"once": True}], ids=str)
def test_it_also_runs_a_child_that_reserves_a_resource_or_runs_once(options):
    desk = Desk()
    desk.worker("a", resources={"GPU": 1})
    parent = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Seceded(parent), workers.Health(draining=True)]))
    child = desk.client(2).submit(options=Options(depth=1, parent=parent, **options))
    desk.wait(1)
    assert desk.heard("a", workers.Run)[-1].key == child
    desk.client(3).submit(options=Options(**options))
    desk.handle(WorkerSpoke("a", [workers.Done(child, child, 1, 1, 0, 0.1, b"x")]))
    desk.wait(1)
    assert [each.key for each in desk.heard("a", workers.Run)] == [parent, child]


@pytest.mark.parametrize("options", [{"resources": {"GPU": 1}}, {"workers": ["a"]}], ids=str)
def test_it_runs_a_child_that_no_staying_worker_could(options):
    desk = Desk()
    desk.worker("a", resources={"GPU": 1})
    parent = desk.client(1).submit()
    desk.worker("b", process=2)
    desk.handle(WorkerSpoke("a", [workers.Seceded(parent), workers.Health(draining=True)]))
    child = desk.client(2).submit(options=Options(depth=1, parent=parent, **options))
    desk.wait(1)
    assert [each.key for each in desk.heard("a", workers.Run)] == [parent, child]


def test_its_next_child_is_sent_without_waiting_for_a_tick():
    desk, parent = _stopped_with_a_waiting_parent()
    child = desk.client(2).submit(options=Options(depth=1, parent=parent))
    assert desk.heard("a", workers.Run)[-1].key == child


@pytest.mark.parametrize("tie", ["resources", "workers"])
def test_stopping_workers_run_the_children_that_need_each_other(tie):
    desk, parents = Desk(), {}
    for number, name in enumerate("ab"):
        desk.worker(name, process=number, resources={name: 1})
        parents[name] = desk.client(1 + number).submit(options=Options(workers=[name]))
        desk.handle(
            WorkerSpoke(name, [workers.Seceded(parents[name]), workers.Health(draining=True)])
        )
    for number, (name, other) in enumerate(["ab", "ba"]):
        needs = {"resources": {other: 1}} if tie == "resources" else {"workers": [other]}
        child = desk.client(3 + number).submit(options=Options(parent=parents[name], **needs))
        desk.wait(1)
        assert desk.heard(other, workers.Run)[-1].key == child


def test_a_task_on_the_last_worker_to_be_stopped_can_scatter():
    desk, parent = _stopped_with_a_waiting_parent()
    inside, outside = desk.client(2, ticket=TASK_TICKET + 1), desk.client(3)
    inside.submit(options=Options(depth=1, parent=parent))
    waiting = outside.pose("replicate", keys=[outside.literal()], n=2)
    assert not inside.ask("replicate", keys=[inside.literal()], n=2).error
    assert outside.answer(waiting) is None


def test_the_last_worker_to_be_stopped_runs_anothers_task_that_its_own_waits_for():
    desk, parent = _stopped_with_a_waiting_parent()
    inside = desk.client(2, ticket=TASK_TICKET + 1)
    inside.submit(options=Options(depth=1, parent=parent))
    inside.change(Want, [published := desk.client(3).submit()])
    desk.wait(1)
    assert published in [each.key for each in desk.heard("a", workers.Run)]


@pytest.mark.parametrize("options", [None, Options(once=True)])
def test_it_runs_what_that_task_is_made_from_and_no_other_of_that_clients(options):
    desk, parent = _stopped_with_a_waiting_parent()
    inside, other = desk.client(2, ticket=TASK_TICKET + 1), desk.client(3)
    unwanted, source = other.submit(), other.submit(options=options)
    inside.change(Want, [published := other.submit([source])])
    child = inside.submit([published], options=Options(depth=1, parent=parent))
    inside.change(Release, [published])
    for key in source, published:
        desk.wait(1)
        assert desk.heard("a", workers.Run)[-1].key == key
        basis = basis_of(each.checksum for each in desk.cluster.tasks[key].deps)
        desk.handle(WorkerSpoke("a", [workers.Done(key, key % 9 + 1, 1, 1, basis, 0.1, b"x")]))
    desk.wait(1)
    sent = [each.key for each in desk.heard("a", workers.Run)]
    assert sent[-1] == child and unwanted not in sent


def test_the_last_worker_retires_though_a_release_is_slow_to_reach_the_disk():
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    key = ann.submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 9_000, 5, basis_of([]), 0.1)]))
    desk.wait(1)
    desk.syncing = False
    ann.change(Release, [key])
    ann.pose("retire", workers=["a"])
    desk.wait(2)
    assert desk.cluster.workers["a"].retiring
    desk.syncing = True
    desk.wait(1)
    assert desk.heard("a", workers.Stop)
