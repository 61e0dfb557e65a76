"""Machines whose CPU, disk or link is slow."""

import pytest
from scenarios.stage import Stage, on

from simulator import shapes
from simulator.workloads import persist, scan
from slackwater.config.limits import GIB, MIB
from slackwater.core.replicas import policies
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.state.records import Slowness
from slackwater.core.worker.pausing import SLOW_DISK, Pausing
from slackwater.observe.causes import main_cause
from slackwater.observe.findings import remarks
from slackwater.protocol.clients import Options
from slackwater.protocol.workers import Awaited


def warmed(workers, **conditions):
    stage = Stage(workers, **conditions)
    stage.run_for(1)
    return stage


def seconds_of(stage, program):
    started = stage.clock.now
    stage.add_client(program)
    stage.run()
    return stage.clock.now - started


def slow_names(stage):
    return {worker.name for worker in stage.cluster.workers.values() if worker.slow}


def test_a_worker_whose_task_took_100_times_as_long_gets_no_other_and_is_named():
    """dask/distributed#5879"""
    stage, said = warmed(4), []
    stage.cause.slow_tasks("w3", 100)

    def program(client):
        yield from shapes.flat(client, 360, 0.1)
        reports = stage.scheduler.machine.reports
        said.extend(remarks(reports.status()))
        said.append(main_cause(reports.report(next(iter(stage.cluster.jobs))))[1])

    assert seconds_of(stage, program) < 12.5
    remark, summary = said
    assert "w3" in remark and "one task there took 9" in remark
    assert "one task on w3, which took 9" in summary


def test_a_worker_is_called_slow_by_its_second_slow_task_and_not_by_one_long_task():
    def called_slow(stage):
        return [each.name for each in stage.scheduler.machine.reports.status().workers if each.slow]

    def program(client):
        seconds = [6.0 if at == 40 else 0.15 for at in range(60)]
        yield from shapes.finish(client, [client.task("fit", seconds=each) for each in seconds])
        assert slow_names(stage) and not called_slow(stage)
        yield from shapes.flat(client, 120, 0.15)
        said = [text for job in stage.cluster.jobs.values() for text in job.slowed_by.values()]
        assert len(said) == 1 and said[0].startswith("one task on")

    seconds_of(stage := warmed(3), program)
    stage = warmed(4)
    stage.cause.slow_tasks("w3", 100)
    stage.add_client(lambda client: shapes.flat(client, 1500, 0.1))
    assert stage.run_until(lambda: called_slow(stage) == ["w3"], within=45.0)


def test_a_worker_that_recovers_gets_its_share_back():
    stage = warmed(4)
    stage.cause.slow_tasks("w3", 5, seconds=6.0)
    stage.add_client(lambda client: shapes.flat(client, 400, 0.1))
    stage.run_for(3.9)
    assert slow_names(stage) == {"w3"}
    stage.run_for(2.0)
    assert slow_names(stage) == {"w3"}
    stage.run_for(2.0)
    assert not slow_names(stage)
    stage.run()
    assert stage.clock.now < 1.1 + 10.0 + 1.2 + 0.3


def test_a_cluster_that_is_slow_everywhere_shuns_nobody():
    stage = warmed(4)
    for name in stage.names:
        stage.cause.slow_disk(name, 10)
        stage.cause.later(1.0, stage.cause.slow_tasks, name, 20)
    stage.add_client(lambda client: shapes.nightly(client, 160, step=0.02))
    stage.run_for(8.0)
    assert not stage.run_until(lambda: slow_names(stage), within=30.0)
    assert stage.totals.bytes_spilled and not stage.totals.tasks_recomputed


def test_rare_long_tasks_leave_no_healthy_worker_idle():
    def program(client):
        seconds = [5.0 if at % 100 == 20 else 0.05 for at in range(600)]
        yield from shapes.finish(client, [client.task("fit", seconds=each) for each in seconds])

    assert seconds_of(warmed(4), program) < (6 * 5.0 + 594 * 0.05) / 4 + 5.0


def test_a_slow_disk_is_given_only_what_fits_in_memory():
    def night(factor):
        stage = warmed(8, disk_rate=1e9)
        stage.cause.slow_disk("w3", factor)
        return stage, seconds_of(stage, lambda client: shapes.nightly(client, 300))

    (_, clean), (stage, sick) = night(1), night(100)
    assert sick < 1.2 * clean
    assert stage.workers["w3"].machine.store.spilled < 64 * MIB
    assert slow_names(stage) == {"w3"}


def stranded_on_a_slow_disk(seconds, written_since=40):
    """Returns the stage, and how long a pass over parts that each took so long to make takes."""
    stage, took = warmed(4), []

    def program(client):
        parts = [client.task("part", size=8 * MIB, seconds=seconds) for _ in range(200)]
        yield from persist(client, parts)
        stage.cause.slow_disk("w3", 100)
        more = [client.task("more", size=8 * MIB, seconds=0.3) for _ in range(written_since)]
        if more:
            yield from persist(client, more)
        started = stage.clock.now
        yield from scan(client, parts)
        took.append(stage.clock.now - started)

    stage.play(program)
    return stage, took[0]


def test_what_is_on_a_slow_disk_is_made_again_only_if_that_is_sooner():
    (cheap, sooner), (dear, later) = stranded_on_a_slow_disk(0.05), stranded_on_a_slow_disk(5.0)
    assert 0 < cheap.totals.tasks_recomputed <= 50 and not dear.totals.tasks_recomputed
    assert sooner < later / 3


def test_what_is_on_a_disk_that_slows_after_its_last_write_is_made_again_too():
    (cheap, sooner), (_, later) = stranded_on_a_slow_disk(0.05, 0), stranded_on_a_slow_disk(5.0, 0)
    assert cheap.totals.tasks_recomputed and sooner < later / 2


def test_the_last_tasks_do_not_wait_for_a_slow_disk_that_several_workers_share():
    def night(client):
        def total(parts):
            sums = [client.task("total", parts[at : at + 16]) for at in range(0, len(parts), 16)]
            return sums[0] if len(sums) == 1 else total(sums)

        def part(name, *inputs):
            return client.task(name, inputs, 8 * MIB, 0.15)

        table = client.task("table", size=24 * MIB)
        kept = [part("features", part("read"), table) for _ in range(32 * 15)]
        profiles = [client.task("profile", [each, table]) for each in kept]
        model = client.task("model", [total(profiles)], 16 * MIB)
        reports = [client.task("report", [part("predict", each, model), model]) for each in kept]
        yield from shapes.finish(client, [total(reports)])

    stage = Stage(0, disk_rate=1e9)
    for index in range(15):
        stage.add_worker(f"w{index}", f"m{index % 3}")
    client = stage.add_client(night)
    assert stage.run_until(lambda: stage.totals.bytes_spilled > 15 * 25 * MIB, within=60)
    stage.cause.slow_disk("w0", 333)
    assert stage.run_until(lambda: client.completed, within=30.0)


def test_no_task_is_kept_for_a_worker_that_has_stalled_on_a_slow_disk(monkeypatch):
    stage = warmed(4)
    monkeypatch.setattr(stage.cluster.speeds, "review", lambda: None)

    def program(client):
        part = client.task("part", size=32 * MIB, seconds=2.0, options=on("w3"))
        uses = [client.task("use", inputs, seconds=0.001) for inputs in ([], [part])]
        yield from shapes.finish(client, uses)  # the second is too brief to be worth stealing

    client = stage.add_client(program)
    stage.run_for(0.5)
    stage.cluster.workers["w3"].slow = Slowness(1.0, 100.0, 1.0)
    monkeypatch.setattr(Pausing, "_may_resume", lambda _: False)
    monkeypatch.setattr(Pausing, "_stall", lambda _: None)
    health = stage.workers["w3"].machine.health
    health.paused, health.stalled = SLOW_DISK, True
    assert stage.run_until(lambda: client.completed, within=5.0)


@pytest.mark.parametrize("checkpointed", [False, True])
def test_a_slow_disk_is_named_while_the_only_task_waits_for_it(monkeypatch, checkpointed):
    """By default such costly parts have second copies, and then it must not wait at all."""
    if not checkpointed:
        monkeypatch.setattr(policies, "LEAST_RISK", 0.0)
    stage = warmed(4)

    def program(client):
        parts = [client.task("part", size=8 * MIB, seconds=20.0) for _ in range(200)]
        yield from persist(client, parts)
        yield from client.sleep(10.0)
        stage.cause.slow_disk("w3", 100)
        stranded = stage.cluster.workers["w3"].on_disk
        last = client.task("total", [each for each in parts if each.key in stranded][:8])
        client.submit([last], [last])
        yield from client.sleep(15.0)
        if checkpointed:
            assert len(last.deps) == 8 and client.ended[last.key] is None
        else:
            assert slow_names(stage) == {"w3"} and last.key not in client.ended

    stage.add_client(program)
    stage.run(within=3000.0)


def test_an_input_is_not_fetched_from_a_slow_disk_if_a_sound_worker_has_it():
    stage = warmed(4)

    def program(client):
        parts = [client.task("part", size=8 * MIB, seconds=20.0) for _ in range(200)]
        yield from persist(client, parts)
        yield from client.sleep(10.0)
        stage.add_worker("new")
        stage.cause.slow_disk("w3", 100)
        stranded = [each for each in parts if each.key in stage.cluster.workers["w3"].on_disk]
        yield from persist(client, [client.task("first", stranded[:4], options=on("w3"))])
        assert slow_names(stage) == {"w3"}
        wanted = stranded[4:12]
        yield from persist(client, [client.task("total", wanted, options=on("new"))])
        sources = {each.key: each.source for each in stage.attempts}  # the latest
        assert not any(sources[each.key].startswith("w3") for each in wanted)

    stage.add_client(program)
    stage.run(within=3000.0)


def test_a_result_that_is_read_back_while_its_second_run_waits_is_not_made_again(monkeypatch):
    remake, remade = Lifecycle.remake, []

    def read_back_meanwhile(lifecycle, result):
        remake(lifecycle, result)
        remade.append(result.key)
        lifecycle._cluster.spilled(result, next(iter(result.holders)), False)

    monkeypatch.setattr(Lifecycle, "remake", read_back_meanwhile)
    (stage, _), (dear, _) = stranded_on_a_slow_disk(0.05), stranded_on_a_slow_disk(5.0)
    assert remade and stage.work.finishes == dear.work.finishes


@pytest.mark.parametrize("resting", [1, 3])
def test_workers_that_last_wrote_while_their_disk_was_well_do_not_hide_that_it_is_slow(resting):
    """Seed 7163 of the fault harness, in which one had reached its spill limit."""
    stage, rested = Stage(3), [f"rested{index}" for index in range(resting)]
    for name in rested:
        stage.add_worker(name, "w0")
    stage.run_for(1)

    def fill(client, names, count, seconds=0.05):
        tasks = [client.task("fill", [], 8 * MIB, seconds, options=on(n)) for n in names * count]
        yield from persist(client, tasks)

    def program(client):
        yield from fill(client, [*stage.names, *rested], 40)
        assert all(each.health.disk_rate for each in stage.cluster.workers.values())
        yield from shapes.flat(client, 100, 0.5)
        stage.cause.slow_disk("w0", 100)
        yield from fill(client, ["w0"], 10, 0.3)
        assert slow_names(stage) == {"w0", *rested}

    stage.play(program)


def test_a_machine_with_a_slow_link_is_left_out_of_exchanges():
    def shuffled(factor):
        stage = warmed(8, cap=GIB, link_rate=250e6)
        stage.cause.slow_link("w3", factor)
        return stage, seconds_of(stage, lambda client: shapes.shuffles(client, 64, 4))

    (_, clean), (stage, sick) = shuffled(1), shuffled(10)
    assert sick < 1.4 * clean
    assert slow_names(stage) == {"w3"}


def test_machines_that_differ_as_busy_ones_do_are_not_called_slow():
    stage = warmed(8, disk_rate=1e9)
    stage.cause.slow_tasks("w1", 3)
    stage.cause.slow_disk("w2", 6)
    stage.cause.slow_link("w3", 6)
    stage.add_client(lambda client: shapes.nightly(client, 300, step=0.02))
    assert not stage.run_until(lambda: slow_names(stage), within=12.0)
    assert stage.totals.bytes_spilled


def test_a_disk_that_is_ten_times_slower_does_not_set_a_job_s_pace():
    def night(factor):
        stage = warmed(8, disk_rate=200e6)
        stage.cause.slow_disk("w3", factor)
        return seconds_of(stage, lambda client: shapes.nightly(client, 400, step=0.02))

    assert night(10) < 1.3 * night(1)


def test_a_link_that_is_four_times_slower_does_not_set_the_pace_of_exchanges():
    def shuffled(factor):
        stage = warmed(8, cap=GIB, link_rate=250e6)
        stage.cause.slow_link("w3", factor)
        return seconds_of(stage, lambda client: shapes.shuffles(client, 64, 4))

    assert shuffled(4) < 1.4 * shuffled(1)


def test_a_link_that_is_seven_times_slower_does_not_set_the_pace_of_exchanges():
    def shuffled(factor):
        stage = warmed(8, cap=GIB, link_rate=250e6)
        stage.cause.slow_link("w3", factor)
        return seconds_of(stage, lambda client: shapes.shuffles(client, 64, 4))

    assert shuffled(7) < 1.4 * shuffled(1)


def test_a_verdict_on_a_link_moves_no_kept_part_over_it():
    def copied(factor):
        stage = warmed(8, cap=GIB)
        stage.cause.slow_link("w3", factor)
        seconds_of(stage, lambda client: shapes.nightly(client, 300))
        return stage, stage.totals.bytes_copied

    (_, clean), (stage, sick) = copied(1), copied(10)
    assert slow_names(stage) == {"w3"} and sick < 1.15 * clean


def test_a_disk_whose_writes_are_slow_only_because_it_is_busy_is_not_called_slow():
    stage = warmed(4, disk_rate=1e9)
    for worker, writers in zip(stage.workers.values(), (5, 5, 5, 100), strict=True):
        worker._measured = lambda disk=0.0, network=0.0, n=writers, tell=worker._measured: tell(
            disk / n, network
        )
    stage.add_client(lambda client: shapes.nightly(client, 300, step=0.02))
    assert not stage.run_until(lambda: slow_names(stage), within=7.0)
    assert stage.workers["w3"].machine.store.spilled


def one_shuffle(trouble, at=0.0, seed=0):
    stage = warmed(8, cap=8 * GIB, link_rate=250e6, seed=seed)
    started = stage.clock.now
    stage.add_client(lambda client: shapes.shuffle(client, 160, 128 * MIB))
    stage.run_for(at)
    trouble(stage)
    stage.run()
    return stage, stage.clock.now - started


@pytest.mark.parametrize("at", [0.0, 6.0])
def test_blocks_behind_a_slow_link_are_made_again_however_slow_it_is(at):
    _, clean = one_shuffle(lambda stage: stage.cause.slow_link("w3", 1), at)
    for factor, proof in (20, 60.0), (1000, 20.0):
        stage, sick = one_shuffle(lambda stage, n=factor: stage.cause.slow_link("w3", n), at)
        assert slow_names(stage) == {"w3"} and not stage.totals.workers_lost
        assert stage.totals.tasks_recomputed == 160 / 8
        finding, remaking = 4.0 + proof, 20 * 0.15
        assert sick < clean * 8 / 7 + finding + remaking


def test_a_machine_that_is_swamped_for_some_seconds_has_nothing_made_again():
    stage, _ = one_shuffle(lambda stage: stage.cause.slow_link("w3", 20, seconds=8.0), at=6.0)
    assert not stage.totals.tasks_recomputed


def test_a_link_that_is_only_a_little_slower_has_nothing_made_again():
    stage, _ = one_shuffle(lambda stage: stage.cause.slow_link("w3", 3))
    assert not stage.totals.tasks_recomputed


def test_links_that_are_all_slow_have_nothing_made_again():
    stage, _ = one_shuffle(lambda stage: [stage.cause.slow_link(n, 20) for n in stage.names])
    assert not slow_names(stage) and not stage.totals.tasks_recomputed


def test_a_worker_whose_bytes_are_arriving_is_not_lost_for_late_heartbeats():
    def lost_after(arrived):
        stage = warmed(3)
        reader, sender = stage.workers["w0"], stage.workers["w1"]
        stage.cause.freeze("w1", 60.0)
        for _ in range(10):
            reader.report(Awaited([sender.address], [sender.address] * arrived))
            stage.run_for(1)
        return stage.totals.workers_lost

    assert (lost_after(True), lost_after(False)) == (0, 1)


def test_a_machine_that_stops_for_a_moment_has_nothing_made_again():
    stage, _ = one_shuffle(lambda stage: stage.cause.freeze("w3", 1.5), at=6.0)
    assert not slow_names(stage) and not stage.totals.tasks_recomputed


def test_a_disk_that_slows_while_it_is_only_read_is_named_and_not_waited_for():
    def shuffled(factor):
        stage = warmed(8, cap=GIB, link_rate=250e6, disk_rate=1e9)
        stage.add_client(lambda client: shapes.shuffle(client, 320, 64 * MIB))
        stage.run_until(lambda: stage.totals.bytes_exchanged, within=60)
        stage.cause.slow_disk("w3", factor)
        stage.run()
        return stage

    clean, sick = shuffled(1), shuffled(100)
    assert sick.clock.now < 1.6 * clean.clock.now and not clean.totals.tasks_recomputed
    assert "disk" in str(slow := sick.cluster.workers["w3"].slow) and "link" not in str(slow)


def test_the_worker_that_is_last_at_a_barrier_does_not_keep_what_follows():
    """It is too little slower for a verdict, and the steps have no siblings to compare with."""
    stage = warmed(8)
    stage.cause.slow_tasks("w3", 3)

    def program(client):
        tasks = [client.task("fit", seconds=1.0) for _ in range(100)]
        tasks.append(client.task("total", tasks[:]))
        for step in range(10):
            tasks.append(client.task(f"step{step}", tasks[-1:], seconds=1.0))
        yield from shapes.finish(client, tasks)

    assert seconds_of(stage, program) < 100 / (7 + 1 / 3) + 3 + 10 + 1
    assert not slow_names(stage)


def test_a_slow_worker_passes_on_long_tasks_whose_inputs_are_soon_copied():
    stage = warmed(4)
    stage.cause.slow_tasks("w3", 6)

    def program(client):
        tasks = [client.task("part", seconds=1.0) for _ in range(200)]
        tasks.append(client.task("part", tasks[:], MIB, 1.0, options=Options(workers=["w3"])))
        for _ in range(8):
            tasks.append(client.task("part", tasks[-1:], MIB, 1.0))
        yield from shapes.finish(client, tasks)

    assert seconds_of(stage, program) < 200 / (3 + 1 / 6) + 6 + 6 + 8 + 1
