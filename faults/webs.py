"""Random graphs with many outputs, some of whose tasks are slow, large, unseeded or failing."""

from __future__ import annotations

import time
from collections.abc import Hashable
from random import Random
from typing import Any

from dask.task_spec import TaskRef

from faults import kernels
from faults.jobs import SIZES, Answer, Job, TracedGraph, digest_of, digest_of_words
from faults.record import CANCELLED
from slackwater import Future, wait
from slackwater.bench.kernels import Words, noise, scramble
from slackwater.config.limits import KIB, MIB

PACE_SECONDS = 0.003


class _Web:
    """A random graph. Its tasks take near and far inputs, and a few are slow, large or fail."""

    def __init__(self, job: Job, failures: int = 0, cancels: bool = False) -> None:
        random, self._seed = job.random, job.seed
        count, self._size = random.randint(60, 300), random.choice(SIZES[:3])
        self._large = set(random.sample(range(count), random.choice((0, 0, 3))))
        self._failing = set(random.sample(range(count // 3, count), failures))
        self._inputs = [_some_before(at, random) for at in range(count)]
        slow = random.sample(range(count), 2)
        self.graph, refs = TracedGraph(job.name + CANCELLED * cancels, 0), list[TaskRef]()
        for at, inputs in enumerate(self._inputs):
            self.graph.pace = 0.6 if at in slow else PACE_SECONDS
            group, function = ("_fail", kernels.refuse) if at in self._failing else _BLEND
            taken = (refs[each] for each in inputs)
            refs.append(
                self.graph.add(group, at, function, self._size_of(at), job.seed, at, *taken)
            )
        self.graph.pace = PACE_SECONDS
        self.ends = [random.sample(range(count), random.randint(1, 6)) for _ in range(16)]
        self.outputs: list[Hashable] = [
            self.graph.add("output", index, kernels.checksum, *(refs[at] for at in end)).key
            for index, end in enumerate(self.ends)
        ]

    def start(self, job: Job) -> list[Future[Any]]:
        return list(job.client.get(self.graph.tasks, self.outputs, sync=False))

    def expected(self) -> list[str]:
        """Each output's digest, or "failed" if a failing task leads to it."""
        values: list[Any] = []
        for at, inputs in enumerate(self._inputs):
            taken = [values[each] for each in inputs]
            fails = at in self._failing or any(each is None for each in taken)
            copies = (each.copy() for each in taken)
            values.append(
                None if fails else kernels.blend(self._size_of(at), self._seed, at, *copies)
            )
        ends = [[values[at] for at in end] for end in self.ends]
        return [
            "failed" if any(v is None for v in end) else digest_of_words(kernels.checksum(*end))
            for end in ends
        ]

    def _size_of(self, at: int) -> int:
        return 6 * MIB if at in self._large else self._size


_BLEND = "blend", kernels.blend


def _some_before(at: int, random: Random) -> list[int]:
    near = range(max(at - random.choice((2, 2, 5, 5, 40)), 0), at)
    return random.sample(near, min(len(near), random.choice((0, 0, 1, 1, 2, 3))))


def _ending(future: Future[Any]) -> str:
    try:
        return digest_of_words(future.result())
    except ZeroDivisionError:
        return "failed"


def web(job: Job) -> Answer:
    """Several outputs, which are read some time after they were made."""
    graph = _Web(job)
    wait(outputs := graph.start(job))
    time.sleep(0.5)  # in which they may be lost, and must be made again
    return digest_of([*map(_ending, outputs)]), lambda: digest_of(graph.expected())


def failing_web(job: Job) -> Answer:
    """An error fails only the outputs that it leads to."""
    graph = _Web(job, failures=job.random.randint(1, 4))
    return digest_of([*map(_ending, graph.start(job))]), lambda: digest_of(graph.expected())


def dropped_web(job: Job) -> Answer:
    """Half of the outputs are cancelled or let go while it runs, which harms no other."""
    cancels = job.random.random() < 0.5
    graph = _Web(job, job.random.randint(0, 1), cancels)
    outputs = graph.start(job)
    for _ in range(len(outputs) // 2):
        time.sleep(job.random.uniform(0, 0.08))
        output = outputs.pop()
        output.cancel() if cancels else output.release()
    return digest_of([*map(_ending, outputs)]), lambda: digest_of(graph.expected()[: len(outputs)])


def many_fits(job: Job) -> Answer:
    """Unseeded fits, each used early and late. Every use must be of one version."""
    graph, indices = TracedGraph(job.name, 0.02), range(8 * job.nodes)
    size, part = job.random.choice(SIZES[:3]), noise(8 * KIB, job.seed)
    models = [graph.add("unseeded_fit", index, kernels.unseeded_fit, size) for index in indices]
    early = [graph.add("early", i, kernels.predict, part, model) for i, model in enumerate(models)]
    barrier = graph.add("barrier", 0, kernels.checksum, *early)
    late = [graph.add("late", i, kernels.refit, model, barrier) for i, model in enumerate(models)]
    found: list[Words] = job.client.get(graph.tasks, [ref.key for ref in (*early, *late)])
    versions = [int(each[0]) for each in found]
    return digest_of(versions[: len(early)]), lambda: digest_of(versions[len(early) :])


def half_seeded(job: Job) -> Answer:
    """What follows from seeded tasks alone can be made again, whatever ran beside them."""
    graph, indices = TracedGraph(job.name, PACE_SECONDS), range(4 * job.nodes)
    for index in indices:
        seeded = [graph.add("seeded", 2 * index + n, noise, 8 * KIB, job.seed, n) for n in (0, 1)]
        drawn = [graph.add("drawn", 2 * index + n, kernels.unseeded_fit, 8 * KIB) for n in (0, 1)]
        graph.add("mixed", index, kernels.mix, *seeded)
        graph.add("counted", index, kernels.count, *drawn)
    keys = [(name, index) for index in indices for name in ("mixed", "counted")]
    outputs = list(job.client.get(graph.tasks, keys, sync=False))
    found = job.client.gather(outputs)[::2]
    time.sleep(1)  # in which they may be lost
    found += job.client.gather([job.submit(scramble, each) for each in outputs[::2]])

    def reference() -> str:
        mixed = kernels.mix(*(noise(8 * KIB, job.seed, n) for n in (0, 1)))
        return digest_of_words(*[mixed] * len(indices), *[scramble(mixed)] * len(indices))

    return digest_of_words(*found), reference
