"""Workloads that are one task graph, handed over in one call."""

from __future__ import annotations

from abc import abstractmethod
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import TYPE_CHECKING, Any

from dask.task_spec import Task, TaskRef

from slackwater.bench import kernels
from slackwater.bench.kernels import Words, fit, join, noise, scramble, smooth, summary
from slackwater.bench.workload import Client, Connect, Figures, Workload, digest, total_over
from slackwater.config.limits import MIB

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage

TABLE_BYTES = 32 * MIB
MODEL_BYTES = 16 * MIB
FAN_IN = 8


class GraphBuilder:
    def __init__(self, pace: float) -> None:
        self.pace = pace
        self.tasks: dict[Any, Task] = {}

    def add(self, group: str, index: int, function: Callable[..., Words], *args: Any) -> TaskRef:
        key = (group, index)
        self.tasks[key] = Task(key, kernels.at_pace, self.pace, function, *args)
        return TaskRef(key)

    def add_up(self, group: str, summaries: list[TaskRef]) -> TaskRef:
        """A tree of totals."""
        while len(summaries) > 1:
            summaries = [
                self.add(group, len(self.tasks), kernels.total, *summaries[at : at + FAN_IN])
                for at in range(0, len(summaries), FAN_IN)
            ]
        return summaries[0]


class GraphWorkload(Workload):
    @abstractmethod
    def build(self, graph: GraphBuilder) -> TaskRef:
        """Adds the tasks, and returns the one that gives the answer."""

    @cached_property
    def graph(self) -> tuple[dict[Any, Task], Any]:
        """The tasks by key, and the answer's key."""
        builder = GraphBuilder(self.size.pace)
        answer = self.build(builder)
        return builder.tasks, answer.key

    def prepare(self, connect: Connect) -> None:
        _ = self.graph

    def run(self, client: Client) -> str:
        return digest(client.get(*self.graph).tobytes())

    def finish(self, usage: Usage) -> Figures:
        figures: Figures = {"tasks": len(self.graph[0])}
        if self.size.pace:
            slots = self.size.nodes * self.slots
            figures["floor seconds"] = figures["tasks"] * self.size.pace / slots
        return figures


class Nightly(GraphWorkload):
    """Keeps more than fits in memory until a model is fitted; a hot table feeds most tasks."""

    @property
    def parts(self) -> int:
        return self.scaled(self.size.nodes * self.size.keep_mib / self.size.part_mib)

    def build(self, graph: GraphBuilder) -> TaskRef:
        seed, part_bytes = self.size.seed, self.size.part_mib * MIB
        table = graph.add("table", 0, noise, TABLE_BYTES, seed)
        kept = []
        for i in range(self.parts):
            raw = graph.add("read", i, noise, part_bytes, seed, 1, i)
            parsed = graph.add("parse", i, scramble, raw)
            matched = graph.add("match", i, join, parsed, table)
            kept.append(graph.add("features", i, join, matched, table))
        profiles = [graph.add("profile", i, summary, part, table) for i, part in enumerate(kept)]
        model = graph.add("model", 0, fit, MODEL_BYTES, graph.add_up("statistics", profiles))
        predicted = [graph.add("predict", i, join, part, model) for i, part in enumerate(kept)]
        reports = []
        for i, part in enumerate(predicted):
            smoothed = graph.add("smooth", i, smooth, part, predicted[max(0, i - 1)], table)
            calibrated = graph.add("calibrate", i, join, smoothed, model)
            annotated = graph.add("annotate", i, join, calibrated, table)
            reports.append(graph.add("report", i, summary, annotated, model))
        return graph.add_up("answer", reports)

    def reference(self) -> str:
        seed, part_bytes = self.size.seed, self.size.part_mib * MIB
        table = noise(TABLE_BYTES, seed)

        def features(i: int) -> Words:
            return join(join(scramble(noise(part_bytes, seed, 1, i)), table), table)

        model = fit(MODEL_BYTES, total_over(self.parts, lambda i: summary(features(i), table)))

        def report(i: int) -> Words:
            part, previous = join(features(i), model), join(features(max(0, i - 1)), model)
            return summary(smooth(part, previous, table), model, table, model)

        return digest(total_over(self.parts, report).tobytes())


class Storm(GraphWorkload):
    """A chain for every four nodes keeps 400 MiB. The cluster has room, so nothing need spill."""

    LINK_BYTES = 4 * MIB

    @property
    def chains(self) -> int:
        return max(1, self.size.nodes // 4)

    @property
    def length(self) -> int:
        return self.scaled(100)

    def build(self, graph: GraphBuilder) -> TaskRef:
        links: list[TaskRef] = []
        tips = []
        for chain in range(self.chains):
            link = graph.add("origin", chain, noise, self.LINK_BYTES, self.size.seed, 2, chain)
            for _ in range(self.length):
                link = graph.add("link", len(links), scramble, link)
                links.append(link)
            tips.append(graph.add("tip", chain, summary, link))
        barrier = graph.add_up("barrier", tips)
        reports = [graph.add("report", i, summary, link, barrier) for i, link in enumerate(links)]
        return graph.add_up("answer", reports)

    def reference(self) -> str:
        def links(chain: int) -> Iterator[Words]:
            link = noise(self.LINK_BYTES, self.size.seed, 2, chain)
            for _ in range(self.length):
                yield (link := scramble(link))

        barrier = total_over(self.chains, lambda chain: [*map(summary, links(chain))][-1])

        def reports(chain: int) -> Words:
            return kernels.total_of([summary(link, barrier) for link in links(chain)])

        return digest(total_over(self.chains, reports).tobytes())
