"""Programs that put memory policies under strain, shaped like those of `benchmarks.compare`."""

from __future__ import annotations

from benchmarks.compare.workloads.graphs import Storm
from benchmarks.compare.workloads.replicas import HotKeys, Waves
from simulator.client import Client, Wait
from simulator.work import Task
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import MODEL_BYTES, TABLE_BYTES
from slackwater.config.limits import MIB
from slackwater.protocol.clients import Options

PACE = 0.05


def persist(client: Client, tasks: list[Task]) -> Wait[list[Task]]:
    client.submit(tasks, tasks)
    yield from client.wait(tasks)
    return tasks


def compute(client: Client, tasks: list[Task]) -> Wait[None]:
    client.submit(tasks, tasks)
    yield from client.collect(tasks)
    client.release(tasks)


def waves(client: Client, tables: int = 1) -> Wait[None]:
    """Bursts of queries on the same tables, with quiet gaps."""
    hot = yield from persist(
        client, [client.task("table", size=TABLE_BYTES) for _ in range(tables)]
    )
    length = Waves(Size(nodes=len(client.world.workers))).wave_length
    for _ in range(Waves.WAVES):
        yield from compute(client, [client.task("query", hot, seconds=PACE) for _ in range(length)])
        yield from client.sleep(5.0)


def hot_keys(client: Client) -> Wait[None]:
    """More hot tables than a node holds, unequally popular, and a new model every round."""
    size = Size(nodes=len(client.world.workers), seed=client.world.random.getrandbits(16))
    tables = [client.task("table", size=TABLE_BYTES) for _ in range(HotKeys.TABLES)]
    client.submit(tables, tables)
    for pairs in HotKeys(size).rounds():
        model = client.task("model", size=MODEL_BYTES)
        client.submit([model], [model])
        inputs = [[tables[one], tables[other], model] for one, other in pairs.values()]
        yield from compute(client, [client.task("query", each, seconds=PACE) for each in inputs])
        client.release([model])
        yield from client.sleep(HotKeys.GAP_SECONDS)


def storm(client: Client) -> Wait[None]:
    """A chain for every four nodes keeps 400 MiB until all have ended."""
    shape, links, tips = Storm(Size(nodes=len(client.world.workers))), [], []
    for _ in range(shape.chains):
        link: list[Task] = []
        for _ in range(shape.length):
            link = [client.task("link", link, Storm.LINK_BYTES, PACE)]
            links += link
        tips += link
    barrier = client.task("barrier", [client.task("tip", [tip], seconds=PACE) for tip in tips])
    reports = [client.task("report", [each, barrier], seconds=PACE) for each in links]
    client.submit([*links, *barrier.deps, barrier, *reports], reports)
    yield from client.collect(reports)


def parts(client: Client, mib_a_node: int, seconds: float = PACE) -> Wait[list[Task]]:
    count = len(client.world.workers) * mib_a_node // 4
    tasks = [client.task("part", size=4 * MIB, seconds=seconds) for _ in range(count)]
    return (yield from persist(client, tasks))


def scan(client: Client, data: list[Task], times: int = 1, seconds: float = PACE) -> Wait[None]:
    for _ in range(times):
        yield from compute(client, [client.task("scan", [each], seconds=seconds) for each in data])


def scans(client: Client) -> Wait[None]:
    """Passes over persisted data that is larger than memory."""
    yield from scan(client, (yield from parts(client, 260)), times=8)


def slow_scans(client: Client) -> Wait[None]:
    """The same, with minutes between two uses of a part."""
    yield from scan(client, (yield from parts(client, 260, seconds=1.0)), times=6, seconds=1.0)


def replaced(client: Client) -> Wait[None]:
    """An old persisted set fills memory and is left alone. Passes go over a new one that fits."""
    yield from scan(client, (yield from parts(client, 200)))
    yield from scan(client, (yield from parts(client, 120)), times=8)


def kept(client: Client) -> Wait[None]:
    """The core of the nightly job: everything is kept until a barrier, then used in order."""
    count = len(client.world.workers) * 75
    data, profiles = [], []
    for _ in range(count):
        data.append(client.task("part", size=4 * MIB, seconds=PACE))
        profiles.append(client.task("profile", data[-1:], seconds=PACE))
    model = client.task("model", profiles)
    reports = [client.task("report", [each, model], seconds=PACE) for each in data]
    client.submit([*sorted(data + profiles, key=lambda each: each.key), model, *reports], reports)
    yield from client.collect(reports)


def _overfill(client: Client) -> Wait[list[Task]]:
    data = [
        client.task("part", size=4 * MIB, seconds=PACE, options=Options(workers=[name]))
        for name in list(client.world.workers)[::4]
        for _ in range(100)
    ]
    return (yield from persist(client, data))


def lopsided(client: Client) -> Wait[None]:
    """One node in four is made to produce more than it holds. Then any node may read it all."""
    yield from scan(client, (yield from _overfill(client)), times=2)


def tied(client: Client) -> Wait[None]:
    """The same, but only the node that made a part may read it."""
    data = yield from _overfill(client)
    for _ in range(2):
        scans = [client.task("scan", [each], seconds=PACE, options=each.options) for each in data]
        yield from compute(client, scans)


def quiet_table(client: Client) -> Wait[None]:
    """A table on every node goes quiet, and other data then needs its memory."""
    table = yield from persist(client, [client.task("table", size=3 * TABLE_BYTES)])
    count = 64 * len(client.world.workers)
    yield from compute(client, [client.task("query", table, seconds=PACE) for _ in range(count)])
    yield from client.sleep(1.0)
    yield from scan(client, (yield from parts(client, 140)), times=2)
