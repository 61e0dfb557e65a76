"""Copies and jurors are spread over zones, and bytes keep within them where they can."""

from collections import Counter
from functools import partial

import pytest
from scenarios.stage import Stage, make, read

from benchmarks.spot import Night, one_zone, shuffles
from simulator import chaos, zones
from simulator.exchanges import block, exchange
from simulator.workloads import persist
from slackwater.config.limits import MIB


def stage_of(*machines, each=1):
    """So many in each zone. Workers join from each zone in turn, and their names begin with it."""
    stage = Stage(0)
    for number in range(max(machines)):
        for zone in (zone for zone, count in zip("abc", machines, strict=False) if number < count):
            for at in range(each):
                stage.names.append(f"{zone}{number}w{at}")
                stage.add_worker(stage.names[-1], f"{number}{zone}", zone=zone)
    stage.run_for(1.1)
    return stage


def zones_of(stage, task):
    return sorted(name[0] for name in stage.holders(task))


def draws(client, count, size=MIB):
    return persist(client, [client.task("draw", size=size) for _ in range(count)])


@pytest.mark.parametrize(("machines", "copies"), [((4, 4, 4), 2), ((4, 4, 4), 3), ((9, 1), 2)])
def test_two_copies_are_in_two_zones(machines, copies):
    stage = stage_of(*machines)

    def program(client):
        tasks = yield from draws(client, 60)
        yield from client.replicate(tasks, copies)
        assert [len(set(zones_of(stage, each))) for each in tasks] == [copies] * 60

    stage.play(program)


def test_copies_spread_to_a_zone_that_joins_later():
    stage = stage_of(4)

    def program(client):
        tasks = yield from draws(client, 20)
        yield from client.replicate(tasks, 2)
        stage.add_worker("b0", zone="b")
        yield from client.sleep(3)
        assert all(zones_of(stage, each) == ["a", "a", "b"] for each in tasks)

    stage.play(program)


@pytest.mark.parametrize(("machines", "spread"), [((3, 3, 3), {2}), ((4,), {1}), ((9, 1), {1, 2})])
def test_safeguards_leave_their_zone_unless_it_is_most_of_the_cluster(machines, spread):
    stage = stage_of(*machines, each=2)

    def program(client):
        tasks = yield from draws(client, 40, MIB // 4)
        yield from client.sleep(2)
        assert all(len({name[:2] for name in stage.holders(each)}) == 2 for each in tasks)
        assert {len(set(zones_of(stage, each))) for each in tasks} == spread

    stage.play(program)


@pytest.mark.parametrize(
    ("machines", "seats"),
    [
        ((9, 9, 9), [3, 3, 3]),
        ((9, 9), [4, 4]),
        ((9, 2, 1), [1, 2, 3]),
        ((9, 1), [1, 8]),
        ((12,), [9]),
    ],
)
def test_the_jury_can_be_fenced_without_any_one_zone_of_a_fair_size(machines, seats):
    stage = stage_of(*machines)
    jury = stage.scheduler.machine.engine.leases.juries.stored[-1]
    found = Counter(stage.cluster.addresses[each].zone for each in jury.addresses)
    assert sorted(found.values()) == seats


@pytest.mark.parametrize(("machines", "seats"), [((2, 5), 3), ((6, 7), 5), ((1, 2), 2)])
def test_the_larger_of_two_zones_has_a_majority_of_the_jury(machines, seats):
    stage = stage_of(*machines)
    jury = stage.scheduler.machine.engine.leases.juries.stored[-1]
    in_larger = [each for each in jury.addresses if stage.cluster.addresses[each].name[0] == "b"]
    assert (len(in_larger), len(jury.addresses)) == (seats, 2 * seats - 1)


@pytest.mark.parametrize(("machines", "each"), [((6, 6, 6), 1), ((3, 2, 4), 3), ((40, 40), 1)])
@pytest.mark.parametrize("size", [3 * MIB, 64 * MIB], ids=["tree", "chain"])
def test_a_hot_result_enters_each_zone_once(machines, each, size):
    stage = stage_of(*machines, each=each)

    def program(client):
        table = yield from make(client, "a0w0", size)
        yield from read(client, table, stage.names)
        assert stage.totals.bytes_between_zones == (len(machines) - 1) * size

    stage.play(program)


@pytest.mark.parametrize(("copies", "share"), [(1, 2 / 3), (2, 1 / 3), (3, 0)])
def test_an_exchange_reads_each_block_in_its_own_zone_if_it_can(copies, share):
    stage = stage_of(2, 2, 2)

    def program(client):
        blocks = yield from persist(
            client, [block(client, [], 4 * MIB, 24, 0.5) for _ in range(24)]
        )
        yield from client.replicate(blocks, copies)
        before, gathered = stage.totals.bytes_between_zones, exchange(client, blocks, range(24))
        sums = [client.task("sum", [each], seconds=0.5) for each in gathered.parts]
        client.submit([gathered, *sums], sums)
        yield from client.collect(sums)
        crossed = stage.totals.bytes_between_zones - before
        assert crossed / stage.totals.bytes_exchanged == pytest.approx(share, abs=0.03)

    stage.play(program)


@pytest.mark.parametrize("at", [8.0, 18.0])
def test_two_shuffles_lose_little_with_one_zone_of_three(at):
    night = Night(
        partial(shuffles, parts=54, size=8 * MIB, seconds=2.0), partial(one_zone, at), 9, zones=3
    )
    assert night.run(limit=90.0).seconds < 1.7 * night.run(losing=False).seconds


@pytest.mark.parametrize("seed", [0, 2])
def test_promises_hold_in_random_zones(seed):
    chaos.run(zones.build(seed))
    chaos.run(chaos.build(chaos.FIRST_ZONED_SEED + seed))
