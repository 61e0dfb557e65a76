"""The jobs that clients run. Each returns its answer's digest, and how to get the right one."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from random import Random
from typing import Any

import cloudpickle
import dask.array
from dask.local import get_sync
from dask.task_spec import Task, TaskRef

from benchmarks.compare.workloads.graphs import Storm
from faults import kernels
from faults.record import Call, Original
from slackwater import Client, Future, as_completed, wait
from slackwater.bench.kernels import Words, join, noise, scramble, summary, total
from slackwater.bench.workload import Size, digest
from slackwater.bench.workloads.graphs import GraphBuilder, GraphWorkload, Nightly
from slackwater.config.limits import KIB, MIB

cloudpickle.register_pickle_by_value(kernels)

Answer = tuple[str, Callable[[], str]]
SIZES = (512, 8 * KIB, 300 * KIB, 2 * MIB)  # inline, small, offered before spilling, and large
SLICE_TASKS = 2000  # that the scheduler handles in one turn


class TracedGraph(GraphBuilder):
    def __init__(self, job: str, pace: float) -> None:
        super().__init__(pace)
        self._job = job

    def add(self, group: str, index: int, function: Callable[..., Any], *args: Any) -> TaskRef:
        key, name = (group, index), f"{self._job}/{group}-{index}"
        self.tasks[key] = Task(key, kernels.traced, name, self.pace, function, *args)
        return TaskRef(key)


@dataclass
class Job:
    client: Client
    name: str
    seed: int
    nodes: int
    clients: int = 1
    folder: str = ""  # one that clients and workers share, if there is any
    originals: Sequence[Original] = ()
    address: str = ""  # for further clients

    def __post_init__(self) -> None:
        self.random = Random(self.seed)
        self.user = self.name.partition("j")[0]
        self.calls: list[Call] = []
        self.copies = 0  # of the original that it uses
        self.place = ""  # the worker of its actor
        self._submitted = 0

    @contextlib.contextmanager
    def call(self, verb: str, name: str, version: int = 0) -> Iterator[Call]:
        """Records an operation on a published name. One that raises never ends."""
        self.calls.append(call := Call(verb, name, version, time.monotonic()))
        yield call
        call.ended = time.monotonic()

    def submit(self, function: Callable[..., Any], *args: Any, pace: float = 0.01) -> Future[Any]:
        self._submitted += 1
        key = f"{function.__name__}-{self.name}-{self._submitted}"
        name = f"{self.name}/{function.__name__}-{self._submitted}"
        return self.client.submit(kernels.traced, name, pace, function, *args, key=key)

    def run(self, build: Callable[[TracedGraph], TaskRef], pace: float) -> Any:
        graph = TracedGraph(self.name, pace)
        answer = build(graph)
        return self.client.get(graph.tasks, answer.key)

    def run_alone(self, build: Callable[[TracedGraph], TaskRef]) -> Any:
        graph = TracedGraph(self.name, 0)
        answer = build(graph)
        return get_sync(graph.tasks, answer.key)

    def run_workload(self, workload: GraphWorkload) -> Answer:
        return digest_of_words(self.run(workload.build, 0.002)), workload.reference


def digest_of_words(*arrays: Words) -> str:
    return digest(*(array.tobytes() for array in arrays))


def digest_of(value: object) -> str:
    return digest(repr(value).encode())


def nightly(job: Job) -> Answer:
    """Spills, and spreads a hot table."""
    size = Size(job.nodes, job.seed, part_mib=job.random.choice((2, 4)))
    return job.run_workload(Nightly(replace(size, keep_mib=job.random.choice((60, 120, 160)))))


def wide_nightly(job: Job) -> Answer:
    """The same in parts of Dask's default size, for workers of a few GiB and many slots."""
    keep_mib = job.random.choice((1024, 3072))
    return job.run_workload(Nightly(Size(job.nodes, job.seed, part_mib=128, keep_mib=keep_mib)))


def storm(job: Job) -> Answer:
    return job.run_workload(Storm(Size(job.nodes, job.seed, scale=0.6)))


def oversized(job: Job) -> Answer:
    """Keeps more than a cluster with no disk can."""
    return job.run_workload(Nightly(Size(job.nodes, job.seed, part_mib=4, keep_mib=400)))


def chain(job: Job) -> Answer:
    """Deep, with two uses of each link so that none is fused away."""
    size, depth = job.random.choice(SIZES[:3]), job.random.randint(100, 400)

    def build(graph: TracedGraph) -> TaskRef:
        links = [graph.add("origin", i, noise, size, job.seed, i) for i in range(2)]
        for index in range(depth):
            links.append(graph.add("link", index, kernels.mix, *links[-2:]))
        return links[-1]

    return digest_of_words(job.run(build, 0.002)), lambda: digest_of_words(job.run_alone(build))


def objects(job: Job) -> Answer:
    """Strings, sets and dicts, whose equal values can pickle differently."""

    def build(graph: TracedGraph) -> TaskRef:
        texts = [graph.add("text", i, kernels.text, job.seed, i) for i in range(4 * job.nodes)]
        sets = [graph.add("words", i, kernels.vocabulary, each) for i, each in enumerate(texts)]
        ignored = graph.add("common", 0, kernels.common, *sets[:4])
        tallies = [graph.add("count", i, kernels.counts, t, ignored) for i, t in enumerate(texts)]
        while len(tallies) > 1:
            merged = graph.add("merge", len(tallies), kernels.merge, *tallies[:4])
            tallies = [*tallies[4:], merged]
        return tallies[0]

    return digest_of(job.run(build, 0.02)), lambda: digest_of(job.run_alone(build))


def held_objects(job: Job) -> Answer:
    """Sets and dicts that are delivered, and then used again."""
    indices = range(2 * job.nodes)
    texts = [job.submit(kernels.text, job.seed, i) for i in indices]
    ignored = job.submit(kernels.common, *(job.submit(kernels.vocabulary, t) for t in texts[:4]))
    seen = sorted(ignored.result())
    time.sleep(0.5)
    tallies = job.client.gather([job.submit(kernels.counts, t, ignored, pace=0.1) for t in texts])

    def reference() -> str:
        texts = [kernels.text(job.seed, i) for i in indices]
        ignored = kernels.common(*map(kernels.vocabulary, texts[:4]))
        return digest_of((sorted(ignored), [kernels.counts(t, ignored) for t in texts]))

    return digest_of((seen, tallies)), reference


def futures(job: Job) -> Answer:
    """Rounds of futures that are dropped as they are used, and collected as they end."""
    size, count, rounds = job.random.choice(SIZES), 3 * job.nodes, 4
    parts = [job.submit(noise, size, job.seed, i) for i in range(count)]
    for turn in range(rounds):
        parts = [job.submit(kernels.mix, parts[i - 1], parts[i]) for i in range(count)]
        if turn == 1:
            wait(parts)
            job.client.rebalance(parts)
    found = {future.key: future.result() for future in as_completed(parts)}

    def reference() -> str:
        parts = [noise(size, job.seed, i) for i in range(count)]
        for _ in range(rounds):
            parts = [kernels.mix(parts[i - 1], parts[i]) for i in range(count)]
        return digest_of_words(*parts)

    return digest_of_words(*(found[part.key] for part in parts)), reference


def scattered(job: Job) -> Answer:
    """Data that can't be recomputed, and a result that is replicated."""
    values = [noise(size, job.seed, size) for size in SIZES]
    sent = job.client.scatter(values)
    table = job.submit(scramble, sent[-1])
    job.client.replicate([table], n=3)
    joined = [job.submit(join, part, table, pace=0.03) for part in sent * job.nodes]
    answer = job.submit(total, *(job.submit(summary, part) for part in joined))

    def reference() -> str:
        table = scramble(values[-1])
        return digest_of_words(
            total(*(summary(join(v, table)) for v in values * job.nodes)), *values
        )

    return digest_of_words(*job.client.gather([answer, *sent])), reference


def _fit(job: Job, look_early: bool) -> Answer:
    size, indices = job.random.choice(SIZES), range(6 * job.nodes)
    parts = [job.submit(noise, 64 * KIB, job.seed, i) for i in indices]
    model = job.submit(kernels.unseeded_fit, size, *parts[:2])
    first = [job.submit(kernels.predict, part, model, pace=0.03) for part in parts[::2]]
    wait(first)
    early = [first[0].result()] if look_early else []
    time.sleep(0.7)  # in which the model may be lost
    second = [job.submit(kernels.predict, part, model, pace=0.03) for part in parts[1::2]]
    fitted, *predictions = job.client.gather([model, *first, *second])

    def reference() -> str:
        order = [0] * look_early + [*indices[::2], *indices[1::2]]
        return digest_of_words(
            *(kernels.predict(noise(64 * KIB, job.seed, i), fitted) for i in order)
        )

    return digest_of_words(*early, *predictions), reference


def fit(job: Job) -> Answer:
    """An unseeded fit. All of the answer must come from the model that is returned with it."""
    return _fit(job, look_early=False)


def seen_fit(job: Job) -> Answer:
    """The same, with one prediction delivered early. Only this job may diverge."""
    return _fit(job, look_early=True)


def large_results(job: Job) -> Answer:
    """Keeps more than fits, in results that get huge pages and threads, between small ones."""
    mibs = [job.random.choice((1, 30, 64, 70, 100, 140, 200, 270)) for _ in range(9 * job.nodes)]
    sizes = [mib * MIB + job.random.randrange(2 * MIB) for mib in mibs]

    def build(graph: TracedGraph) -> TaskRef:
        parts = [graph.add("part", i, noise, size, job.seed, i) for i, size in enumerate(sizes)]
        sums = [graph.add("before", i, kernels.checksum, part) for i, part in enumerate(parts)]
        barrier = graph.add("barrier", 0, total, *sums)
        for index, part in enumerate(parts):
            stirred = graph.add("stirred", index, kernels.stir, part, barrier)
            split = graph.add("halves", index, kernels.halves, stirred)
            for name, each in (("after", stirred), ("left", split), ("right", split)):
                sums.append(graph.add(name, index, kernels.checksum, each))
        return graph.add("answer", 0, total, *sums)

    return digest_of_words(job.run(build, 0.002)), lambda: digest_of_words(job.run_alone(build))


def large_copies(job: Job) -> Answer:
    """Large results that travel to every node and to the client, and are let go on the way."""
    sizes = [job.random.randrange(33 * MIB, 280 * MIB) for _ in range(3)]
    parts = [job.submit(noise, size, job.seed) for size in sizes]
    job.client.replicate(parts[:1], n=job.nodes)
    pairs = [job.submit(kernels.checksum, parts[i - 1], parts[i]) for i in range(len(parts))]
    found = digest_of_words(kernels.checksum(parts[-1].result()), *job.client.gather(pairs))

    def reference() -> str:
        parts = [noise(size, job.seed) for size in sizes]
        pairs = [kernels.checksum(parts[i - 1], parts[i]) for i in range(len(parts))]
        return digest_of_words(kernels.checksum(parts[-1]), *pairs)

    return found, reference


def crowd(job: Job) -> Answer:
    """One result wakes several slices of tasks, whose results are then all let go at once."""
    count = job.random.randint(2 * SLICE_TASKS, 3 * SLICE_TASKS)

    def build(graph: TracedGraph) -> TaskRef:
        hub = graph.add("hub", 0, noise, 8 * KIB, job.seed)
        spokes = [graph.add("spoke", i, kernels.spoke, hub, i) for i in range(count)]
        return graph.add("rim", 0, total, *spokes)

    return digest_of_words(job.run(build, 0)), lambda: digest_of_words(job.run_alone(build))


def collection(job: Job) -> Answer:
    """An array whose parts the client joins."""
    words = dask.array.arange(job.random.randint(1, 4) * MIB, chunks=96 * KIB, dtype="uint64")
    array = (words + job.seed).map_blocks(scramble).cumsum(0)
    found = digest_of_words(array.compute(scheduler=job.client.get))
    return found, lambda: digest_of_words(array.compute(scheduler="sync"))


Kind = Callable[[Job], Answer]
