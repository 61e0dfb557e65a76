"""Stale lists of holders, and last copies."""

from collections import Counter

import pytest
from scenarios.stage import Stage, make, on, read

from simulator import Habits, workloads
from slackwater.config.limits import MIB
from slackwater.policy import Drop, Policy


class DropAll(Policy):
    """Once it is on, asks for every copy to be dropped, in a different order each cycle."""

    on = False
    cycles = 0

    def suggest(self, view):
        self.cycles += 1
        for node in view.nodes()[:: (-1) ** self.cycles] if self.on else ():
            yield from (Drop(result, node, "it is asked for") for result in node.results())


@pytest.mark.parametrize("survivor", [f"w{index}" for index in range(80)])
def test_the_one_live_holder_among_eighty_keeps_its_copy(survivor):
    """dask/distributed#6342"""
    stage = Stage(80, host="one")
    others = [name for name in stage.names if name != survivor]

    def program(client):
        table = yield from make(client, "w0")
        yield from read(client, table, stage.names)
        for name in others:
            stage.cause.freeze(name)
        hog = client.task("hog", habits=Habits(scratch=205 * MIB), options=on(survivor))
        yield from workloads.compute(client, [hog])
        assert len(stage.holders(table)) == 80  # the record is as stale as it can be
        assert stage.workers[survivor].machine.store.spilled == table.size
        for name in others:
            stage.cause.crash(name)
        yield from read(client, table, [survivor])
        assert stage.holders(table) == {survivor}
        assert table.runs == 1

    stage.play(program)


def test_tasks_sent_while_82_copies_existed_find_the_one_that_is_left():
    """dask/distributed#6038"""
    stage = Stage(90, policy=(policy := DropAll()))
    holders, readers = stage.names[:82], stage.names[82:]

    def program(client):
        table = yield from make(client, "w0")
        yield from read(client, table, holders)
        for name in readers:
            stage.cause.freeze(name, 3.0)
        tasks = [client.task("read", [table], options=on(name)) for name in readers]
        client.submit(tasks, tasks)
        yield from client.sleep(0.1)
        assert all(stage.cluster.workers[name].assigned for name in readers)
        assert len(stage.holders(table)) == 82
        policy.on = True
        yield from client.sleep(2.5)
        policy.on = False
        assert len(stage.holders(table)) == 1
        stage.attempts.clear()
        yield from client.collect(tasks)
        attempts = Counter(each.worker.name for each in stage.attempts)
        assert [attempts[name] for name in readers] == [1] * len(readers)
        assert table.runs == 1

    stage.play(program)


@pytest.mark.parametrize("slow", [["w0"], ["w1"], ["w0", "w1"]])
@pytest.mark.parametrize("orders_are_late", [True, False])
def test_two_holders_never_both_drop_while_messages_are_late(slow, orders_are_late):
    """dask/distributed#5265"""
    stage = Stage(3, policy=(policy := DropAll()))

    def program(client):
        table = yield from make(client, "w0")
        yield from read(client, table, ["w1"])
        for name in slow:
            stage.cause.cut(*("scheduler", name)[:: 1 if orders_are_late else -1], 2.5)
        policy.on = True
        yield from client.sleep(6.0)
        real = [name for name in stage.names if stage.workers[name].machine.store.copies]
        assert len(real) == 1
        assert stage.holders(table) == set(real)
        yield from client.collect([table])
        assert table.runs == 1

    stage.play(program)


@pytest.mark.parametrize("silently", [False, True])
@pytest.mark.parametrize("copies", [1, 2])
def test_a_receiver_does_not_count_when_its_source_dies_mid_transfer(copies, silently):
    """dask/distributed#6244"""
    stage = Stage(3, link_rate=32e6)

    def program(client):
        table = client.task("table", size=32 * MIB)
        yield from workloads.persist(client, [table])
        yield from client.replicate([table], copies)
        receiver = min(set(stage.names) - stage.holders(table))
        task = client.task("read", [table], options=on(receiver))
        client.submit([task], [task])
        yield from client.sleep(0.5)
        source = stage.cluster.workers[receiver].incoming[table.key]
        stage.cause.crash(source.name, silently=silently)
        for _ in range(5):
            assert receiver not in stage.holders(table)
            yield from client.sleep(0.1)
        yield from client.collect([task])
        assert table.runs == (2 if copies == 1 else 1)

    stage.play(program)


def test_the_record_converges_when_messages_are_lost_across_drops_and_refetches():
    """ray-project/ray#23596. The simulator compares the record with the truth at every step."""
    stage = Stage(3)
    stage.network.hiccups = 0.3
    for index in range(30):
        stage.after(0.7 * index, stage.cause.reset, stage.names[index % 3])
    stage.play(workloads.hot_keys)
    assert stage.totals.bytes_refetched
    assert all(each.source != each.worker.address for each in stage.attempts)
