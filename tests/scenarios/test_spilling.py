"""Spill storms, floods of fetches, and workers that pause."""

import numpy as np
import pytest
from scenarios.stage import GB, Stage, make, on, read

from simulator import Habits, shapes, workloads
from slackwater import wait
from slackwater.config.limits import MIB


def test_a_value_in_use_is_neither_spilled_nor_held_twice():
    """dask/distributed#3756"""
    stage = Stage(11, cap=6 * GB)
    store = stage.workers["w0"].machine.store

    def program(client):
        table = yield from make(client, "w0", 2 * GB)
        offset = store.copies[table.key].offset
        readers = [  # busy throughout, since idle workers would take the parts
            client.task("read", [table], seconds=20.0, options=on(name)) for name in stage.names[1:]
        ]
        parts = [client.task("part", [table], 100 * MIB, 0.2, options=on("w0")) for _ in range(80)]
        client.submit(readers + parts, readers + parts)
        while parts[-1].key not in client.ended:
            assert store.copies[table.key].offset == offset
            yield from client.sleep(0.1)
        yield from client.wait(readers)

    stage.play(program)
    assert 0 < store.spilled < 8 * GB
    assert store.read_back == 0


def test_small_results_that_outrun_the_disk_tenfold_stay_under_the_cap():
    """dask/distributed#6110"""
    stage = Stage(1, disk_rate=10 * MIB)

    def program(client):
        tasks = [client.task("part", size=MIB // 4, seconds=0.0025) for _ in range(2000)]
        yield from workloads.persist(client, tasks)

    stage.play(program)
    worker = stage.workers["w0"]
    assert worker.watch.peak <= 256 * MIB < worker.machine.store.spilled < 500 * MIB


def count_stalls(stage):
    stalls, hand_back = [], stage.workers["w0"].machine._hand_back

    def counting(keep=0):
        stalls.append(stage.clock.now)
        hand_back(keep)

    stage.workers["w0"].machine._hand_back = counting
    return stalls


def test_spilling_2_gb_at_20_mb_a_second_goes_at_the_pace_of_the_disk():
    """dask/distributed#4424"""
    stage = Stage(2, disk_rate=20e6)
    stalls = count_stalls(stage)

    def program(client):
        tasks = [client.task("part", size=8 * MIB, options=on("w0")) for _ in range(300)]
        yield from workloads.persist(client, tasks)
        assert stage.clock.now < 1.02 * stage.totals.bytes_spilled / 20e6

    stage.play(program)
    assert stage.totals.bytes_spilled > 2 * GB
    assert stage.totals.workers_lost == 0 and not stalls


@pytest.mark.parametrize("stalls", [False, True])
def test_a_worker_hands_back_its_queue_if_its_disk_stalls_but_not_if_it_is_slow(stalls):
    stage = Stage(1, disk_rate=2.5 * MIB)  # a write takes 3.2 s
    handed_back = count_stalls(stage)
    if stalls:
        stage.after(20.0, stage.cause.slow_disk, "w0", 10.0, 10.0)

    def program(client):
        tasks = [client.task("part", size=8 * MIB, seconds=0.5) for _ in range(40)]
        yield from workloads.persist(client, tasks)

    stage.play(program)
    assert stage.totals.paused_seconds > 0
    assert bool(handed_back) == stalls


def test_writing_ahead_frees_memory_for_a_waiting_task_though_an_older_result_should_go_first():
    stage = Stage(2, disk_rate=2.5 * MIB)

    def program(client):
        table = yield from make(client, "w0")
        yield from workloads.compute(client, [client.task("query", [table]) for _ in range(200)])
        yield from workloads.parts(client, 400)

    client = stage.add_client(program)
    while client.alive:
        before = stage.work.finishes
        assert stage.run_until(
            lambda before=before: stage.work.finishes > before or not client.alive, 20.0
        )


def test_a_worker_with_a_full_disk_finds_the_replicas_among_its_own_results():
    stage = Stage(2)
    stage.cause.fill_disk("w0")

    def program(client):
        for _ in range(4):
            yield from make(client, "w0", 16 * MIB)
            yield from read(client, (yield from make(client, "w1")), ["w0"])
        for _ in range(6):
            yield from make(client, "w0", 16 * MIB)
        assert not any(client.ended.values())

    stage.play(program)
    assert stage.workers["w0"].machine.store.spilled == 0 < stage.totals.bytes_dropped


@pytest.mark.parametrize(("size", "count"), [(16 * MIB, 1), (MIB // 8, 128)])
def test_second_copies_give_way_for_good_when_every_disk_is_full(size, count):
    stage = Stage(2)
    for name in stage.names:
        stage.cause.fill_disk(name)

    def program(client):
        for name in 12 * stage.names:
            tasks = [client.task("part", size=size, options=on(name)) for _ in range(count)]
            yield from workloads.persist(client, tasks)
            yield from client.sleep(0.5)
        yield from client.sleep(10)
        assert not any(client.ended.values())

    stage.play(program)
    assert 0 < len(stage.attempts) <= 24 * count


def test_passes_over_data_that_does_not_fit_write_only_a_part_of_it_once():
    stage = Stage(1)
    stage.play(workloads.scans)
    assert 0 < stage.totals.bytes_spilled < 130 * MIB  # of 260


def test_a_lagging_disk_is_not_given_writes_that_the_next_phase_makes_needless():
    quick, slow = Stage(1), Stage(1, disk_rate=5 * MIB)
    for stage in (quick, slow):
        stage.play(workloads.kept)
    assert 0 < slow.totals.bytes_spilled < 115 * MIB < quick.totals.bytes_spilled


def test_fifty_fetches_of_500_mb_never_overfill_a_10_gb_worker():
    """dask/distributed#6208"""
    stage = Stage(11, cap=10 * GB)

    def program(client):
        sources = stage.names[1:] * 5
        data = [client.task("part", size=GB // 2, options=on(name)) for name in sources]
        yield from workloads.persist(client, data)
        readers = [client.task("read", [part], options=on("w0")) for part in data]
        yield from workloads.compute(client, readers)

    stage.play(program)
    assert stage.totals.bytes_copied == 25 * GB
    assert stage.workers["w0"].watch.peak <= 10 * GB
    assert stage.totals.bytes_spilled == 0  # they are dropped, since their makers have them


@pytest.mark.parametrize("leaking", [1, 4])
def test_work_goes_on_after_a_leak_of_85_percent(leaking):
    """dask/distributed#5999"""
    stage = Stage(4)

    def program(client):
        leak = Habits(leak=int(0.85 * 256 * MIB) - 27 * MIB)
        leaks = [client.task("leak", habits=leak, options=on(n)) for n in stage.names[:leaking]]
        yield from workloads.compute(client, leaks)
        tasks = [client.task("part", size=8 * MIB, habits=Habits(60 * MIB)) for _ in range(40)]
        started = stage.clock.now
        yield from workloads.persist(client, tasks)
        assert not any(client.ended.values())
        assert stage.clock.now - started < 10.0
        assert all(worker.open for worker in stage.cluster.workers.values())

    stage.play(program)


@pytest.mark.parametrize("host", ["", "shared"])
def test_every_node_spilling_at_once_to_slow_disks_keeps_tasks_finishing(host):
    stage = Stage(8, host=host, disk_rate=5e6)
    client = stage.add_client(workloads.kept)
    longest_wait = (8 if host else 1) * 32 * MIB / 5e6  # for the writes that are already queued
    while client.alive:
        before = stage.work.finishes
        assert stage.run_until(
            lambda before=before: stage.work.finishes > before or not client.alive, longest_wait
        )
    stage.settle()  # no worker is still paused
    assert 0 < stage.totals.bytes_spilled < 8 * 300 * MIB * 0.55


def test_a_storm_spills_nothing_while_the_cluster_has_room():
    stage = Stage(16)
    stage.play(workloads.storm)
    assert stage.totals.bytes_spilled == 0


def test_a_worker_that_must_overfill_sends_results_to_idle_ones():
    stage = Stage(8)
    stage.play(workloads.lopsided)
    assert stage.totals.bytes_spilled < 32 * MIB  # of the 440 MiB that don't fit


@pytest.mark.parametrize(
    ("program", "most_read_back"),
    [
        (workloads.scans, 8 * 95),  # plain LRU reads all 260 MiB in every pass
        (workloads.slow_scans, 6 * 95),
        (workloads.replaced, 135),  # the old set must not stay while the new is read 8 times
        (workloads.kept, 135),
    ],
)
def test_eviction_keeps_what_is_needed_soonest(program, most_read_back):
    stage = Stage(1)
    stage.play(program)
    assert 0 < stage.totals.bytes_read_back < most_read_back * MIB


def test_views_of_one_array_are_each_charged_in_full(client):
    """dask/distributed#5868. On real processes, since sizes come from serialising."""
    whole = client.submit(np.arange, MIB)
    views = client.map(lambda array, start: array[start:], [whole] * 100, range(100))
    wait(views)
    assert client.gather(client.map(lambda view: view[0], views)) == list(range(100))
    for worker in client._workers().values():
        assert worker["peak"] <= worker["memory_limit"]
    assert sum(worker["spilled"] for worker in client._workers().values()) > 0


def test_a_huge_result_waits_for_short_tasks_rather_than_go_to_disk():
    stage = Stage(0)
    store = stage.add_worker("w0", memory_limit=16 * GB, slots=4).machine.store

    def program(client):
        parts = yield from workloads.persist(client, [client.task("part", size=6 * GB)])
        whole = client.task("whole", parts, int(4.7 * GB), 1.0)
        others = [client.task("other", seconds=0.15) for _ in range(100)]
        yield from workloads.persist(client, [whole, *others])

    stage.play(program)
    assert store.spilled == 0


def test_a_large_worker_writes_ahead_little_more_than_will_not_fit():
    stage, kept = Stage(0, disk_rate=2e9), 5120 * MIB
    machine = stage.add_worker("w0", memory_limit=4096 * MIB, slots=2).machine
    stage.play(lambda client: shapes.nightly(client, kept // (16 * MIB), 16 * MIB))
    assert 0 < machine.store.spilled < 1.2 * (kept - machine.health.room)


def test_a_loop_whose_state_fits_once_but_not_twice_writes_next_to_nothing():
    stage = Stage(2, cap=1024 * MIB)

    def program(client):
        state = [client.task("state", size=8 * MIB) for _ in range(150)]
        yield from workloads.persist(client, state)
        for step in range(6):
            old, state = state, [client.task(f"step{step}", [each], 8 * MIB) for each in state]
            client.submit(state, state)
            client.release(old)
            yield from client.wait(state)

    stage.play(program)
    assert sum(each.machine.store.spilled for each in stage.workers.values()) < 100 * MIB
