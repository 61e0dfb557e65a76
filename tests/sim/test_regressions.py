"""Hangs and losses that random seeds once found, each cut down to its cause."""

from collections import Counter

import pytest

from simulator import Faults, Habits, World, chaos
from simulator.transfers import Transfer
from simulator.workloads import persist
from slackwater.config.limits import KIB, MIB, STALL_SECONDS
from slackwater.core.worker.store import Store
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options, Publish, Unpublish
from slackwater.protocol.workers import Returned


def run(world, *programs):
    clients = [world.add_client(program) for program in programs]
    world.run()
    world.settle()
    assert all(client.completed for client in clients)
    return clients[0]


def cluster_of(names, **conditions):
    world = World(seed=0, **conditions)
    for name in names:
        world.add_worker(name)
    return world


def on(name):
    return Options(workers=[name])


def holders(world, task):
    return {
        worker.name for worker in world.scheduler.machine.cluster.tasks[task.key].result.holders
    }


def test_a_fetch_that_ends_during_recovery_may_be_the_last_copy():
    world = cluster_of("ab", link_rate=50e6)
    faults = Faults(world)
    world.add_worker("late")

    def program(client):
        yield from client.sleep(2.0)
        (table,) = yield from persist(
            client, [client.task("table", size=64 * MIB, options=on("a"))]
        )
        reader = client.task("read", [table], options=on("b"))
        client.submit([reader], [reader])
        yield from client.sleep(0.2)
        faults.crash("late")  # so that recovery lasts
        faults.crash("scheduler", 0.05)
        yield from client.sleep(2.0)
        assert world.scheduler.machine.cluster.recovering
        faults.crash("a")
        yield from client.collect([table, reader])
        assert table.runs == 1

    run(world, program)


def test_replicating_onto_a_full_worker_ends():
    world = cluster_of("abc")

    def program(client):
        parts = [client.task("part", size=100 * MIB, options=on("a")) for _ in range(6)]
        keys = [part.key for part in (yield from persist(client, parts))]
        assert not (yield from client.ask("replicate", keys=keys, n=1, workers=["b"])).error
        assert all("b" in holders(world, part) for part in parts)
        assert world.scheduler.machine.cluster.totals.bytes_copied == 600 * MIB

    run(world, program)


def test_a_retirement_that_nobody_waits_for_is_given_up():
    world = cluster_of("a")

    def program(client):
        (part,) = yield from persist(client, [client.task("part", size=MIB)])
        busy = client.task("busy", seconds=2.0)
        client.submit([busy], [busy])
        yield from client.sleep(0.5)
        world.after(0.5, Faults(world).reset, "a")
        world.after(0.501, Faults(world).isolate, "a", 20.0)
        yield from client.ask("retire", workers=["a"])  # answered once it seems to have gone
        later = client.task("later", [part])
        client.submit([later], [later])
        yield from client.collect([later])

    assert not run(world, program).failures


def test_a_retire_that_is_sent_again_succeeds():
    world = cluster_of("ab")

    def program(client):
        (part,) = yield from persist(client, [client.task("part", size=64 * MIB, options=on("a"))])
        world.after(0.005, Faults(world).isolate, client.name, 15.0)
        assert not (yield from client.ask("retire", workers=["a"], missing_ok=True)).error
        assert not world.workers["a"].alive
        assert holders(world, part) == {"b"}
        assert "no worker is named" in (yield from client.ask("retire", workers=["a"])).error

    run(world, program)


def fill(client, name, mib):
    parts = [client.task("part", size=10 * MIB, options=on(name)) for _ in range(mib // 10)]
    yield from persist(client, parts)


def test_a_task_whose_input_fills_its_worker_is_seen_through():
    world = cluster_of("ab", link_rate=100e6, policies=list)
    Faults(world).fill_disk("b")

    def program(client):
        (table,) = yield from persist(
            client, [client.task("table", size=45 * MIB, options=on("a"))]
        )
        yield from fill(client, "b", 160)
        reader = client.task("read", [table], options=on("b"))
        client.submit([reader], [reader])
        yield from client.collect([reader])

    assert not run(world, program).failures


def test_one_full_worker_does_not_fail_a_job_that_a_busy_one_has_room_for():
    world = cluster_of("ab")
    Faults(world).fill_disk("b")

    def program(client):
        yield from fill(client, "b", 150)
        busy = [client.task("busy", seconds=20.0, options=on("a")) for _ in range(3)]
        client.submit(busy, busy)
        yield from client.sleep(1.0)
        hog = client.task("hog", size=64 * KIB, habits=Habits(scratch=120 * MIB))
        client.submit([hog], [hog])
        yield from client.collect([hog])

    assert not run(world, program).failures


def test_of_two_who_publish_one_name_the_first_keeps_it():
    def program(client):
        for description in (b"first", b"second"):
            client.change(Publish(0, "name", [], description, override=False))
        assert (yield from client.ask("dataset", name="name")).value == [[], b"first"]
        client.change(Unpublish(0, "name"))

    run(cluster_of("a"), program)


@pytest.mark.parametrize("seconds", [0.5, 20.0])
def test_a_result_that_no_full_disk_takes_fails_however_long_it_takes_to_make(seconds):
    world = cluster_of("abcdef")
    for name in world.workers:
        Faults(world).fill_disk(name)

    def program(client):
        source = client.task("source", size=20 * MIB)
        large = client.task("large", [source], size=170 * MIB, seconds=seconds)
        client.submit([source, large], [large])
        yield from client.collect([large])

    assert run(world, program).failures == {Cause.NO_ROOM: 1}


@pytest.mark.parametrize("steps", [1, 2])
def test_a_crash_for_lack_of_memory_is_not_taken_for_a_write_for_good(steps):
    def program(client):
        source = client.task("source", size=125 * MIB)
        # How the simulated library dies depends on the key, so these cover every way.
        habits = Habits(scratch=80 * MIB, steps=steps, native=True)
        readers = [client.task("read", [source], habits=habits) for _ in range(3)]
        client.submit([source, *readers], readers)
        yield from client.collect(readers)

    assert not run(cluster_of("a"), program).failures


def test_an_outline_that_is_no_longer_assigned_does_not_block_its_worker():
    world = cluster_of("a")
    machine = world.workers["a"].machine
    describe = machine.admission._describe

    def after_a_late_return(task, slot):
        """As when a task was given back just as it was stopped and sent again."""
        machine.admission._describe = describe
        machine._outbox.append(Returned([task.run.key]))
        return describe(task, slot)

    machine.admission._describe = after_a_late_return

    def program(client):
        bulky = client.task("bulky", habits=Habits(payload=100 * KIB))
        client.submit([bulky], [bulky])
        yield from client.collect([bulky])

    assert not run(world, program).failures


def test_a_job_finishes_beside_a_worker_that_nobody_can_read_from():
    world = cluster_of("ab")
    Faults(world).block_data("a")

    def program(client):
        parts = [client.task("part", size=4 * MIB, seconds=0.1) for _ in range(64)]
        client.submit(parts, parts)
        yield from client.collect(parts)

    assert not run(world, program).failures


def test_a_task_that_is_tied_to_an_unreadable_worker_does_not_wait_for_it_to_be_pardoned():
    world = cluster_of("ab")

    def program(client):
        yield from client.sleep(1.0)
        members = world.scheduler.machine.engine.membership
        members.shun(world.scheduler.machine.cluster.workers["a"])
        yield from persist(client, [client.task("tied", options=on("a"))])
        assert world.clock.now < 5.0

    run(world, program)


def test_a_leak_does_not_fail_a_later_task_that_takes_its_inputs_step_by_step():
    def program(client):
        parts = yield from persist(client, [client.task("part", size=170 * MIB) for _ in range(2)])
        yield from persist(client, [client.task("leak", habits=Habits(leak=80 * MIB))])
        total = client.task("sum", parts, habits=Habits(steps=2))
        client.submit([total], [total])
        yield from client.collect([total])

    assert not run(cluster_of("a"), program).failures


def test_a_result_that_is_tied_to_an_unreadable_worker_fails_once_that_is_given_up():
    world = cluster_of("ab")
    Faults(world).block_data("a")

    def program(client):
        part = client.task("part", size=MIB, options=on("a"))
        reader = client.task("read", [part], options=on("b"))
        client.submit([part, reader], [reader])
        yield from client.sleep(world.settings.holder_timeout - 1)
        assert not world.scheduler.machine.cluster.result(reader.key).error
        world.may_fail = lambda _, cause: cause is Cause.LOST
        assert not (yield from client.ask("give_up", workers=["a"])).error
        yield from client.collect([reader])

    assert run(world, program).failures == {Cause.LOST: 1}


def test_a_copy_that_left_with_a_drained_worker_is_restored_when_another_joins():
    world = cluster_of("ab")

    def program(client):
        value = yield from client.scatter(MIB)
        yield from client.sleep(1.0)
        assert not (yield from client.ask("retire", workers=["a"])).error
        assert holders(world, value) == {"b"}
        world.add_worker("c", host="b")
        yield from client.sleep(5.0)
        assert holders(world, value) == {"b", "c"}

    run(world, program)


def test_a_job_finishes_beside_a_worker_that_can_fetch_from_nobody(monkeypatch):
    world, start = cluster_of("ab"), Transfer.start

    def start_unless_deaf(transfer, address):
        if transfer.receiver is world.workers["a"]:
            transfer.end(False, STALL_SECONDS)
        else:
            start(transfer, address)

    monkeypatch.setattr(Transfer, "start", start_unless_deaf)

    def program(client):
        parts = [client.task("part", size=100 * MIB, options=on("b")) for _ in range(2)]
        yield from persist(client, parts)
        rather_a = Options(workers=["a"], allow_other_workers=True)
        total = client.task("sum", parts, habits=Habits(steps=2), options=rather_a)
        client.submit([total], [total])
        yield from client.collect([total])

    assert not run(world, program).failures


def test_a_machine_whose_link_is_full_of_whole_copies_is_not_taken_for_a_slow_sender():
    chaos.run(world := chaos.build(74813))
    assert not world.faults  # so the world has checked that no task finished twice


def test_a_queued_input_is_not_read_back_for_a_waiting_task_to_push_out_again(monkeypatch):
    times, bring = Counter(), Store.bring

    def count_and_bring(store, key, *facts):
        times[store, key] += 1
        assert times[store, key] < 20
        return bring(store, key, *facts)

    monkeypatch.setattr(Store, "bring", count_and_bring)
    chaos.run(chaos.build(73576))
    assert max(times.values()) > 1
