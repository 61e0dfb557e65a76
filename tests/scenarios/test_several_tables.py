"""Tables that don't fit on a worker together are each loaded a few times, in any order of work."""

import pytest
from scenarios.stage import Stage

from simulator import chaos, shapes, workloads
from slackwater.config.limits import MIB
from slackwater.core.scheduler.placement import grouping
from slackwater.protocol.clients import Options

PART = MIB // 2


def scored(client, tables, parts, seconds=0.02):
    parts = (client.task("part", size=PART, seconds=0.005) for _ in range(parts))
    tasks = [client.task("score", [p, each], seconds=seconds) for p in parts for each in tables]
    yield from shapes.finish(client, tasks)


def quickly(client, tables, parts):
    yield from scored(client, tables, parts, seconds=0.001)


def streamed(client, tables, parts):
    tasks = []
    for _ in range(parts):
        part = client.task("part", size=PART)
        tasks += (new := [client.task("score", [part, each], seconds=0.02) for each in tables])
        client.submit([part, *new], new)
        yield from client.sleep(0.002)
    yield from client.wait(tasks)
    client.release(tasks)


def mapped(client, tables, parts):
    """The parts are another job's, so their users are hurried."""
    parts = [client.task("part", size=PART, seconds=0.05) for _ in range(parts)]
    client.submit(parts, parts)
    tasks = [client.task("score", [p, each], seconds=0.02) for p in parts for each in tables]
    yield from shapes.finish(client, tasks)
    client.release(parts)


def chained(client, tables, parts):
    ends = []
    for _ in range(parts):
        last = []
        for at, each in enumerate(tables):
            last = [client.task(f"join{at}", [*last, each], size=PART, seconds=0.02)]
        ends += [client.task("sum", last)]
    yield from shapes.finish(client, ends)


def play(work, count, mib, parts=120, workers=3, **settings):
    stage = Stage(0)
    for index in range(workers):
        stage.add_worker(f"w{index}", **settings)

    def program(client):
        tables = [client.task("table", size=mib * MIB) for _ in range(count)]
        yield from work(client, (yield from workloads.persist(client, tables)), parts)
        yield from client.sleep(2.0)

    stage.play(program)
    return stage


def loads(stage, count, mib):
    """Of each table on each worker."""
    loaded = stage.totals.bytes_copied + stage.totals.bytes_read_back
    return loaded / (len(stage.workers) * count * mib * MIB)


@pytest.mark.parametrize("work", [scored, quickly, streamed, mapped, chained])
@pytest.mark.parametrize(("count", "mib"), [(2, 120), (7, 40)])
def test_each_is_loaded_a_few_times(work, count, mib):
    assert loads(play(work, count, mib), count, mib) < 3


@pytest.mark.parametrize("work", [scored, chained])
def test_likewise_with_no_room_on_disk(work):
    assert loads(play(work, 7, 40, workers=4, spill_limit=MIB), 7, 40) < 3


def test_likewise_if_too_few_tasks_take_them_to_make_them_hot():
    assert loads(play(chained, 6, 60, parts=24, workers=1), 6, 60) < 3


def test_partitions_that_could_not_all_wait_are_taken_in_batches():
    def work(client, tables, parts):
        parts = (client.task("part", size=8 * MIB) for _ in range(parts))
        yield from shapes.finish(
            client, [client.task("score", [p, t]) for p in parts for t in tables]
        )

    assert loads(play(work, 7, 40, parts=160, workers=4, spill_limit=MIB), 7, 40) < 10


@pytest.mark.parametrize(
    ("workers", "rare", "size"), [(1, 1, PART), (1, 20, PART), (1, 100, 1000), (3, 100, 1000)]
)
def test_endless_work_for_one_table_does_not_starve_another(workers, rare, size):
    """Many tasks with tiny parts wait in a lane, and the others in a worker's backlog."""
    stage, ended = Stage(workers), []

    def program(client):
        tables = [client.task("table", size=120 * MIB) for _ in range(2)]
        usual, other = yield from workloads.persist(client, tables)
        parts = [client.task("part", size=size) for _ in range(20)]
        yield from workloads.persist(client, parts)

        def submit(table, count):
            tasks = [
                client.task("score", [parts[at % 20], table], seconds=0.1) for at in range(count)
            ]
            client.submit(tasks, tasks)
            return tasks

        yield from client.wait(submit(other, 40))
        pending, waiting = [submit(usual, 20) for _ in range(5)], []
        for turn in range(20 * workers):  # 40 s
            if turn == 3:
                waiting = submit(other, rare)
            yield from client.wait(pending.pop(0))
            pending.append(submit(usual, 20))
        stores = [each.machine.store for each in stage.workers.values()]
        ended.extend(any(task.key in each.copies for each in stores) for task in waiting)
        yield from client.wait([*waiting, *pending[-1]])

    stage.play(program)
    assert ended == [True] * rare


def order_of(work, count, mib):
    """The keys of one worker's tasks, as they finish."""
    stage, keys = Stage(1), []
    store = stage.workers["w0"].machine.store
    store.add = lambda copy, add=store.add: (keys.append(copy.key), add(copy))

    def program(client):
        tables = [client.task("table", size=mib * MIB) for _ in range(count)]
        yield from workloads.persist(client, tables)
        parts = yield from workloads.persist(
            client, [client.task("part", size=PART) for _ in range(60)]
        )
        keys.clear()
        yield from work(client, [[part, each] for part in parts for each in tables])

    stage.play(program)
    return keys


def test_tables_that_fit_leave_the_order_as_it_is():
    def work(client, inputs):
        yield from shapes.finish(client, [client.task("score", each) for each in inputs])

    keys = order_of(work, 4, 36)
    assert len(keys) == 240 and keys == sorted(keys)


def test_a_priority_counts_for_more_than_a_table():
    def work(client, inputs):
        tasks = [
            client.task("score", each, options=Options(priority=-(at // 140)))
            for at, each in enumerate(inputs)
        ]
        yield from shapes.finish(client, tasks)

    keys = order_of(work, 7, 40)
    levels = [(key - min(keys)) // 140 for key in keys]
    assert levels == sorted(levels)


@pytest.mark.parametrize("seed", range(7100, 7110))
def test_no_task_is_lost_though_every_shared_input_counts_as_a_table(seed, monkeypatch):
    for name, value in {"WATCHED": 1e-9, "FITTING": 0.02, "LEAST_USES": 2, "LANE_INPUT": 1}.items():
        monkeypatch.setattr(grouping, name, value)
    chaos.run(chaos.build(seed))
