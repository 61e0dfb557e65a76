"""Programs whose time or bytes depend on where and when their tasks run."""

from __future__ import annotations

from collections.abc import Sequence

from simulator.client import Client, Wait
from simulator.exchanges import block, exchange
from simulator.work import Habits, Task
from simulator.workloads import compute, persist, scan
from slackwater.config.limits import KIB, MIB
from slackwater.protocol.clients import Options

FAN_IN = 8
BATCH_TASKS = 200


def finish(client: Client, last: Sequence[Task]) -> Wait[None]:
    """Submits these tasks with all that they need, depth first as a client orders them."""
    graph: dict[Task, None] = {}
    stack = list(last)
    while stack:
        if (task := stack.pop()) not in graph and task.key not in client.held:
            graph[task] = None
            stack += task.deps
    client.submit(sorted(graph, key=lambda task: task.key), last, BATCH_TASKS)
    yield from client.wait(last)
    client.release(last)


def _total(client: Client, tasks: list[Task], group: str) -> Task:
    while len(tasks) > 1:
        starts = range(0, len(tasks), FAN_IN)
        tasks = [client.task(group, tasks[at : at + FAN_IN], seconds=0.002) for at in starts]
    return tasks[0]


def nightly(client: Client, parts: int, size: int = 8 * MIB, step: float = 0.05) -> Wait[None]:
    """Every part is kept until a model is fitted, and is then paired with its neighbour."""
    random, habits = client.world.random, Habits(scratch=size)

    def task(group: str, inputs: list[Task], size: int, steps: int) -> Task:
        return client.task(group, inputs, size, steps * step * random.uniform(0.9, 1.1), habits)

    table, kept, profiles = client.task("table", size=32 * MIB), [], []
    for _ in range(parts):
        kept.append(task("features", [table], size, 4))
        profiles.append(task("profile", [kept[-1], table], 0, 1))
    model = client.task("model", [_total(client, profiles, "statistics")], 16 * MIB)
    predicted, reports = list[Task](), []
    for part in kept:
        predicted.append(task("predict", [part, model], size, 1))
        reports.append(task("report", [*predicted[-2:], table, model], 0, 4))
    yield from finish(client, [_total(client, reports, "answer")])


def anomalies(
    client: Client, columns: int, rows: int, slow_mean: float = 0.01, step: float = 0.005
) -> Wait[None]:
    """`x - x.mean(axis=0)`: each column's blocks wait for that column's mean."""
    wanted: list[Task] = []
    for column in range(columns):
        blocks, sums = [], []
        for _ in range(rows):
            blocks.append(client.task("block", size=8 * MIB, seconds=step))
            sums.append(client.task("sum", blocks[-1:], seconds=0.001))
        mean = client.task("mean", sums, seconds=0.01 if column else slow_mean)
        wanted += [client.task("anomaly", [block, mean], seconds=0.004) for block in blocks]
    yield from finish(client, wanted)


def families(client: Client, count: int, size: int) -> Wait[None]:
    """Each task has six large inputs of its own."""
    wanted = []
    for _ in range(count):
        inputs = [client.task("input", size=size, seconds=0.02) for _ in range(6)]
        wanted.append(client.task("use", inputs, seconds=0.02))
    yield from finish(client, wanted)


def prefix_scan(client: Client, blocks: int, size: int) -> Wait[None]:
    """Each block waits for the sum of all before it, which is carried along by tiny steps."""
    carried, wanted = list[Task](), []
    for _ in range(blocks):
        block = client.task("block", size=size, seconds=0.02)
        edge = client.task("edge", [block], 8 * KIB, 0.001)
        wanted.append(client.task("add", [block, *carried], seconds=0.02))
        carried = [client.task("carry", [edge, *carried], 8 * KIB, 0.0005)]
    yield from finish(client, wanted)


def product(client: Client, side: int, size: int) -> Wait[None]:
    """`(x @ x).sum()`, in which each block is paired with a whole row and a whole column."""
    blocks: dict[tuple[int, int], Task] = {}

    def at_place(row: int, column: int) -> Task:
        if (row, column) not in blocks:
            blocks[row, column] = client.task("block", size=size, seconds=0.01)
        return blocks[row, column]

    wanted = []
    for row, column in (divmod(at, side) for at in range(side**2)):
        terms = [
            client.task("term", [at_place(row, at), at_place(at, column)], size, 0.08)
            for at in range(side)
        ]
        wanted.append(client.task("sum", terms, seconds=0.02))
    yield from finish(client, wanted)


def shuffles(client: Client, parts: int, rounds: int) -> Wait[None]:
    """Links are used before the first."""
    yield from lookups(client, 4 * parts, 4 * MIB, 0.01)
    for _ in range(rounds):
        yield from shuffle(client, parts)


def shuffle(client: Client, parts: int, size: int = 16 * MIB) -> Wait[None]:
    """Every part is cut up, and every output takes a piece of each."""
    blocks = [block(client, [], size, parts, seconds=0.15) for _ in range(parts)]
    gathered = exchange(client, blocks, range(parts))
    merged = [client.task("merge", [each], seconds=0.15) for each in gathered.parts]
    client.submit([*blocks, gathered, *merged], merged)
    yield from client.wait(merged)
    client.release(merged)


def maps(client: Client, *rows: list[Task]) -> Wait[None]:
    """Each row is a job, and only the last is still wanted."""
    for row in rows:
        client.submit(row, row)
    client.release([task for row in rows[:-1] for task in row])
    yield from client.wait(rows[-1])
    client.release(rows[-1])


def maps_of_maps(client: Client, count: int) -> Wait[None]:
    left, right = ([client.task(side, size=8 * MIB) for _ in range(count)] for side in "ab")
    doubled = [client.task("double", [each], 8 * MIB) for each in right]
    dots = [client.task("dot", pair) for pair in zip(left, doubled, strict=True)]
    yield from maps(client, left, right, doubled, dots)


def persist_and_mean(client: Client, count: int) -> Wait[None]:
    """A second job reads parts that the first is still making, and that don't all fit."""
    parts = [client.task("part", size=8 * MIB) for _ in range(count)]
    client.submit(parts, parts)
    yield from compute(client, [client.task("mean", [part], seconds=0.001) for part in parts])
    client.release(parts)


def heavy_tail(client: Client, count: int) -> Wait[None]:
    """Two steps for each part, of which a few take fifty times as long as most."""
    random, wanted = client.world.random, []
    for _ in range(count):
        first, second = (min(0.02 * random.paretovariate(1.2), 1.5) for _ in range(2))
        part = client.task("load", size=MIB, seconds=first)
        wanted.append(client.task("fit", [part], seconds=second))
    yield from finish(client, wanted)


def few_long(client: Client, count: int) -> Wait[None]:
    """Long tasks, one for each slot, on the small results of a quick job."""
    parts = yield from persist(client, [client.task("load", size=MIB) for _ in range(2)])
    yield from compute(client, [client.task("fit", parts, seconds=5.0) for _ in range(count)])


def lookups(client: Client, count: int, size: int, seconds: float) -> Wait[None]:
    """One burst of tasks on a table that may cost more to copy than they take."""
    table = yield from persist(client, [client.task("table", size=size)])
    for tasks in 2, count:
        queries = [client.task("query", table, seconds=seconds) for _ in range(tasks)]
        yield from compute(client, queries)


def models(client: Client, count: int, tasks: int) -> Wait[None]:
    """Tasks take turns with models, of which a worker holds only two."""
    made = yield from persist(client, [client.task("model", size=80 * MIB) for _ in range(count)])
    scores = [client.task("score", [made[at % count]], seconds=0.05) for at in range(tasks)]
    yield from compute(client, scores)


def one_machine_has_all(client: Client, count: int) -> Wait[None]:
    """Two passes over parts that are on one machine, whose link can't feed all the others."""
    there = Options(workers=["m0"])
    parts = [client.task("part", size=8 * MIB, options=there) for _ in range(count)]
    yield from scan(client, (yield from persist(client, parts)), times=2)


def pipeline(client: Client, count: int, options: Options | None = None) -> Wait[None]:
    """Loads parts, and takes each through two steps that have these options."""
    random, wanted = client.world.random, []
    for _ in range(count):
        part = client.task("load", size=8 * MIB, seconds=0.02)
        for group, size in ("clean", 8 * MIB), ("score", 0):
            part = client.task(group, [part], size, random.uniform(0.02, 0.06), options=options)
        wanted.append(part)
    yield from finish(client, wanted)


def streamed_lookups(client: Client, count: int, size: int) -> Wait[None]:
    """Parts are looked up in a larger table, and become ready only a few at a time."""
    table, found = client.task("table", size=size), []
    for _ in range(count):
        part = client.task("load", size=MIB, seconds=0.05)
        found.append(client.task("lookup", [part, table], seconds=0.05))
    yield from finish(client, found)


def train(client: Client, count: int, size: int, options: Options) -> Wait[None]:
    """Passes over parts that take longer to copy than to use."""
    parts = [client.task("part", size=size, seconds=0.02) for _ in range(count)]
    yield from persist(client, parts)
    for _ in range(4):
        seconds = (client.world.random.uniform(0.02, 0.2) for _ in parts)
        steps = zip(parts, seconds, strict=True)
        yield from compute(
            client, [client.task("step", [part], 0, each, options=options) for part, each in steps]
        )


def flat(client: Client, count: int, seconds: float) -> Wait[None]:
    yield from finish(client, [client.task("call", seconds=seconds) for _ in range(count)])
