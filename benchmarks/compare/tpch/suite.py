"""All the queries in turn, on one cluster."""

from __future__ import annotations

import time
from typing import TYPE_CHECKING

from benchmarks.compare.tpch import queries
from benchmarks.compare.tpch.query import Query
from slackwater.bench.workload import Client, Connect, Figures, Size, Workload

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage


class Suite(Workload):
    """The caps are roomy, as Dask loses its workers in several queries under smaller ones."""

    default_size = Size(nodes=8, slots=4, cap_mib=4096, scale=10)
    imports = Query.imports

    @property
    def queries(self) -> list[Query]:
        return [getattr(queries, f"Q{number}")(self.size) for number in range(1, 23)]

    def prepare(self, connect: Connect) -> None:
        self.queries[0].prepare(connect)

    def run(self, client: Client) -> str:
        self.times, answers = {}, []
        for query in self.queries:
            started = time.perf_counter()
            answers.append(query.run(client))
            self.times[f"{type(query).__name__} seconds"] = time.perf_counter() - started
        return "\n".join(answers)

    def reference(self) -> str:
        return "\n".join(query.reference() for query in self.queries)

    def agrees(self, answer: str, expected: str) -> bool:
        rows = zip(self.queries, answer.split("\n"), expected.split("\n"), strict=True)
        return all(query.agrees(found, wanted) for query, found, wanted in rows)

    def finish(self, usage: Usage) -> Figures:
        return self.times
