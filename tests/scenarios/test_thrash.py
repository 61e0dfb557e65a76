"""Copies that are made, dropped and made again; and hot keys."""

from collections import Counter
from functools import partial

import pytest
from scenarios.stage import Stage, make, on

from benchmarks.compare.workloads.replicas import farthest_next_use_bytes
from benchmarks.thrash import Tables
from simulator import shapes, workloads
from slackwater.config.limits import MIB
from slackwater.policy import Add, Policy


def test_two_hot_keys_reach_each_worker_once_across_waves():
    """dask/distributed#6056"""
    stage = Stage(8)
    stage.play(partial(workloads.waves, tables=2))
    arrivals = Counter((each.worker, each.key) for each in stage.attempts)
    assert list(arrivals.values()) == [1] * 2 * 7


class SecondCopy(Policy):
    """Prefers another worker every cycle, as if their memory kept changing."""

    def __init__(self):
        self.cycles = 0

    def suggest(self, view):
        self.cycles += 1
        first, *others = view.nodes()
        for result in first.results():
            if result.copies + result.coming < 2:
                yield Add(result, others[self.cycles % len(others)], "it needs two copies")


def test_a_copy_that_takes_many_cycles_is_made_once():
    """dask/distributed#5759"""
    stage = Stage(4, policy=SecondCopy(), link_rate=10e6)

    def program(client):
        table = yield from make(client, "w0")
        yield from client.sleep(10.0)
        assert len(stage.holders(table)) == 2

    stage.play(program)
    (attempt,) = stage.attempts
    assert attempt.time > 10 * stage.settings.policy_interval


def test_a_quiet_hot_key_gives_up_its_memory_only_when_it_is_needed():
    stage = Stage(8, host="one")

    def program(client):
        table = yield from make(client, "w0", 96 * MIB)
        queries = [client.task("query", [table], seconds=0.05) for _ in range(256)]
        yield from workloads.compute(client, queries)
        yield from client.sleep(30.0)
        assert len(stage.holders(table)) == 8
        yield from workloads.scan(client, (yield from workloads.parts(client, 140)))
        assert len(stage.holders(table)) <= 2

    stage.play(program)
    assert stage.totals.bytes_spilled <= 2 * 96 * MIB


def test_hot_keys_that_do_not_all_fit_move_little_more_than_with_foresight():
    stage = Stage(16, host="one", seed=1)
    traces = []
    for worker in stage.workers.values():
        traces.append(trace := [])

        def add(copy, trace=trace, add=worker.machine.store.add):
            trace.append([dep.key for dep in stage.work.tasks[copy.key].deps])
            add(copy)

        worker.machine.store.add = add
    stage.play(workloads.hot_keys)
    sizes = {dep.key: dep.size for task in stage.work.tasks.values() for dep in task.deps}
    loaded = sum(farthest_next_use_bytes(trace, sizes, 228 * MIB) for trace in traces)
    moved = stage.totals.bytes_copied + stage.totals.bytes_read_back
    assert moved < 1.35 * (loaded - sum(sizes.values()))


def test_a_returning_hot_key_is_read_from_disk_when_links_are_slow():
    stage = Stage(3, link_rate=50e6, disk_rate=2e9)

    def program(client):
        tables = []
        for _ in range(3):
            tables.append((yield from make(client, "w0", 80 * MIB)))
        for table in tables * 6:
            queries = [client.task("query", [table], options=on("w1")) for _ in range(64)]
            yield from workloads.compute(client, queries)

    stage.play(program)
    assert max(Counter((each.worker, each.key) for each in stage.attempts).values()) <= 2


@pytest.mark.parametrize(
    "tables",
    [Tables((24,) * 6, 12, 20.0), Tables(tuple(48 / rank for rank in range(1, 21)), 12, 20.0)],
    ids=["equal", "zipf"],
)
def test_users_settle_on_workers_and_still_get_their_shares(tables):
    figures = tables.run()
    assert figures.refetched + figures.read_back < 0.05 * figures.copied
    assert figures.least_share > 0.6 and figures.seconds < 1.1 * tables.seconds


def test_one_job_settles_though_it_has_more_sets_of_hot_inputs_than_are_compared():
    figures = Tables((16,) * 10, 8, 40.0, mixed=True, pairs=True).run()
    assert figures.refetched < 0.1 * figures.copied


def test_models_that_do_not_fit_together_are_each_loaded_a_few_times():
    stage = Stage(4)

    def program(client):
        models = yield from workloads.persist(
            client, [client.task("fit", size=40 * MIB) for _ in range(7)]
        )
        scores = []
        for _ in range(200):
            part = client.task("part", size=MIB // 2, seconds=0.005)
            scores += [client.task("score", [part, each], seconds=0.02) for each in models]
        yield from shapes.finish(client, scores)

    stage.play(program)
    assert stage.totals.bytes_copied + stage.totals.bytes_read_back < 5 * 4 * 7 * 40 * MIB
