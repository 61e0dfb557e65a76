"""Further workloads that are one task graph. `nightly` itself is the demo's, in the package."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from dask.task_spec import TaskRef

from benchmarks.compare.floors import Divisible
from slackwater.bench import kernels
from slackwater.bench.kernels import Words, join, noise, scramble, smooth, summary
from slackwater.bench.workload import Size, digest, total_over
from slackwater.bench.workloads import graphs
from slackwater.bench.workloads.graphs import MODEL_BYTES, TABLE_BYTES, GraphBuilder, GraphWorkload
from slackwater.config.limits import MIB


class Nightly(graphs.Nightly, Divisible):
    def one_part(self) -> Callable[[int], object]:
        seed, part_bytes = self.size.seed, self.size.part_mib * MIB
        table, model = noise(TABLE_BYTES, seed), noise(MODEL_BYTES, seed, 1)

        def work(part: int) -> None:
            kept = join(join(scramble(noise(part_bytes, seed, 1, part)), table), table)
            summary(kept, table)
            predicted = join(kept, model)
            summary(smooth(predicted, kept, table), model, table, model)

        return work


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


class RealSize(GraphWorkload):
    """Workers of 16 GB and 4 slots, a 2 GB table, and one result of over 4 GiB."""

    default_size = Size(nodes=4, slots=4)
    PARTS_A_NODE = 64
    JOINED_PARTS = 66  # of 64 MiB
    SHARES = 32

    @property
    def memory_limit(self) -> int:
        return max(super().memory_limit, 0 if self.size.cap_mib else self.scaled(16e9))

    @property
    def table(self) -> tuple[tuple[str, int], int]:
        return ("table", 0), self.scaled(2e9)

    @property
    def parts(self) -> int:
        return self.JOINED_PARTS + self.size.nodes * self.PARTS_A_NODE

    def build(self, graph: GraphBuilder) -> TaskRef:
        table = graph.add("table", 0, noise, self.scaled(2e9), self.size.seed)
        matched = []
        for i in range(self.parts):
            raw = graph.add("read", i, noise, self.scaled(64 * MIB), self.size.seed, 3, i)
            matched.append(graph.add("match", i, join, raw, table))
        whole = graph.add("whole", 0, kernels.concatenate, *matched[: self.JOINED_PARTS])
        reports = [
            graph.add("share", i, kernels.summary_of_share, whole, i, self.SHARES, table)
            for i in range(self.SHARES)
        ]
        for i in range(self.JOINED_PARTS, self.parts):
            reports.append(graph.add("report", i, summary, matched[i], table))
        return graph.add_up("answer", reports)

    def reference(self) -> str:
        table = noise(self.scaled(2e9), self.size.seed)

        def report(i: int) -> Words:
            return summary(noise(self.scaled(64 * MIB), self.size.seed, 3, i), table, table)

        return digest(total_over(self.parts, report).tobytes())
