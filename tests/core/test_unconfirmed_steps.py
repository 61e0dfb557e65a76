"""Locks and queues, where a caller, its worker or the state folder is not as it seemed."""

from msgspec.structs import replace

from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.naming.coordination import SILENT_SECONDS
from slackwater.protocol import coordination as steps
from slackwater.protocol.coordination import Item, Process, receipt_number
from tests.core.desk import Desk
from tests.core.test_coordination import acquire, do, outcome, settle


def started(desk=None):
    (desk := desk.restarted() if desk else Desk()).wait(1)
    return desk


def put(client, request, name, limit=0):
    return do(client, request, steps.Append(name, Item(b"value"), limit))


def test_undoing_a_put_that_was_taken_deletes_no_other_value():
    desk = started()
    ann, bob = desk.client(1), desk.client(2)
    put(ann, 1, "first")
    do(bob, 1, steps.Take("first", 1)), do(bob, 2, steps.Keep(receipt_number(2, 1)))
    settle(bob, 1, undo=False)
    desk = started(desk)
    ann, bob = desk.client(1), desk.client(2)
    put(bob, 3, "second")
    settle(ann, 1, undo=True)
    assert do(bob, 4, steps.Count("second")).count == 1


def test_a_waiter_that_has_fallen_silent_does_not_keep_the_lock():
    desk = started()
    holder, lost, healthy = (desk.client(n) for n in (1, 2, 3))
    acquire(holder, 1), acquire(lost, 1), acquire(healthy, 1)
    settle(holder, 1, undo=True)
    while not outcome(healthy, 1):
        desk.wait(0.25)
    assert outcome(healthy, 1).done and do(healthy, 2, steps.Keep(receipt_number(3, 1))).done
    assert not do(lost, 2, steps.Keep(receipt_number(2, 1))).done
    desk.wait(10)
    assert not acquire(holder, 2, seconds=0).done


def test_a_worker_is_asked_about_its_own_processes_whatever_its_host_is_called():
    desk, process = started(), Process("machine boot", 7, 0, "10.0.0.1")
    desk.worker("named", identity=replace(process, pid=1, host=""))
    ann = desk.client(1)
    do(ann, 1, steps.Acquire(["lock"], 1, 1, process))
    desk.handle(events.Closed(ann.link))
    assert desk.machine.suspects() == {process: ["named:1"]}


def test_a_silent_task_keeps_others_waiting_only_while_its_worker_is_there():
    desk, process = started(), Process("machine boot", 7, 0, "w", "w")
    desk.worker("w", identity=replace(process, pid=1))
    task, waiter = desk.client(1), desk.client(2)
    do(task, 1, steps.Acquire(["lock"], 1, 1, process)), acquire(waiter, 1)
    desk.wait(SILENT_SECONDS + 5)
    assert outcome(waiter, 1) is None
    desk.handle(events.Closed("w"))
    desk.wait(10)
    assert outcome(waiter, 1).done


def test_changes_wait_for_a_state_folder_that_is_briefly_failing():
    desk = started()
    ann = desk.client(1)
    desk.handle(events.DiskState(1 << 40, "can't reach etcd"))
    put(ann, 1, "queue"), do(ann, 2, steps.Set("variable", Item(b"value")))
    desk.wait(4)
    desk.handle(events.DiskState(1 << 40, ""))
    desk.wait(0.1)
    assert outcome(ann, 1).done and outcome(ann, 2).done
    desk.handle(events.DiskState(1 << 40, "can't reach etcd"))
    put(ann, 3, "queue")
    desk.wait(11)
    assert "etcd" in outcome(ann, 3)


def test_a_batch_may_be_larger_than_its_queue():
    desk = started()
    producer, getter = desk.client(1), desk.client(2)
    assert [bool(put(producer, n, "queue", limit=2)) for n in (1, 2, 3)] == [True, True, False]
    assert len(do(getter, 1, steps.Take("queue", 3)).items) == 3


def test_only_its_owner_or_an_operator_empties_a_queue():
    desk = started()
    ann, bob = desk.client(1), desk.client(2, "bob")
    desk.cluster.sessions[2].operator = False
    put(ann, 1, "queue")
    assert "is ann's" in do(bob, 1, steps.Clear("queue"))
    assert do(ann, 2, steps.Count("queue")).count == 1
