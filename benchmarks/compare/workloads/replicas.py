"""Workloads in which a careless replica policy copies the same results again and again."""

from __future__ import annotations

import math
import random
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from slackwater.bench import kernels
from slackwater.bench.kernels import Words, noise, query, traced_query
from slackwater.bench.workload import Client, Figures, Size, Workload, digest, total_over
from slackwater.bench.workloads.graphs import MODEL_BYTES, TABLE_BYTES
from slackwater.config.limits import MIB

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage


class Waves(Workload):
    """Bursts of queries on one table, with quiet gaps. One copy a node is all that it needs."""

    default_size = Size(pace=0.05)
    headline = "tables copied a node"
    WAVES = 6

    @property
    def wave_length(self) -> int:
        return 8 * self.size.nodes

    def run(self, client: Client) -> str:
        seed, pace = self.size.seed, self.size.pace
        table = client.submit(noise, TABLE_BYTES, seed)
        answers: list[Words] = []
        for first in range(0, self.WAVES * self.wave_length, self.wave_length):
            if answers:
                time.sleep(5 * self.size.scale)
            indexes = range(first, first + self.wave_length)
            answers += client.gather(client.map(query, indexes, table=table, seed=seed, pace=pace))
        return digest(kernels.total_of(answers).tobytes())

    def reference(self) -> str:
        table, count = noise(TABLE_BYTES, self.size.seed), self.WAVES * self.wave_length
        return digest(total_over(count, lambda i: query(i, table, self.size.seed)).tobytes())

    def finish(self, usage: Usage) -> Figures:
        return {self.headline: usage.loopback / TABLE_BYTES / self.size.nodes}


class HotKeys(Workload):
    """More hot tables than a node holds, unequally popular, and a new model every round.

    Each query reads two tables, so that placing tasks well can't spare a node the choice of what
    to keep. The second most popular table goes unused for the middle third of the rounds.
    """

    default_size = Size(pace=0.05)
    headline = "moved MiB"
    TABLES = 8
    QUIET_TABLE = 1
    QUERIES_A_NODE = 16
    GAP_SECONDS = 1.0

    def __init__(self, size: Size) -> None:
        super().__init__(size)
        self.visits: dict[str, list[tuple[float, list[str]]]] = defaultdict(list)

    def rounds(self) -> list[dict[int, list[int]]]:
        """For each round, the two tables that each query reads, by the query's number."""
        rng, count = random.Random(self.size.seed), max(3, self.scaled(12))
        length, rounds = self.size.nodes * self.QUERIES_A_NODE, []
        for number in range(count):
            weights = [1 / (rank + 1) for rank in range(self.TABLES)]
            if count <= 3 * number < 2 * count:
                weights[self.QUIET_TABLE] = 0
            pairs = [rng.choices(range(self.TABLES), weights, k=2) for _ in range(length)]
            rounds.append(dict(enumerate(pairs, number * length)))
        return rounds

    def run(self, client: Client) -> str:
        seed, pace = self.size.seed, self.size.pace
        tables = [client.submit(noise, TABLE_BYTES, seed, 4, i) for i in range(self.TABLES)]
        statistics = noise(0, seed)
        self.visits.clear()
        for number, queries in enumerate(self.rounds()):
            time.sleep(self.GAP_SECONDS if number else 0)
            model = client.submit(kernels.fit, MODEL_BYTES, statistics)
            read = [[tables[pair[side]] for pair in queries.values()] for side in (0, 1)]
            results = client.gather(
                client.map(traced_query, list(queries), *read, model=model, seed=seed, pace=pace)
            )
            statistics = kernels.total_of([answer for answer, _, _ in results])
            for pair, (_, node, started) in zip(queries.values(), results, strict=True):
                keys = {f"model-{number}", *(f"table-{table}" for table in pair)}
                self.visits[node].append((started, sorted(keys)))
        return digest(statistics.tobytes())

    def reference(self) -> str:
        seed = self.size.seed
        tables = [noise(TABLE_BYTES, seed, 4, i) for i in range(self.TABLES)]

        def play(queries: list[tuple[int, list[int]]], model: Words) -> Words:
            def answer(position: int) -> Words:
                index, (first, second) = queries[position]
                return traced_query(index, tables[first], tables[second], model, seed)[0]

            return total_over(len(queries), answer)

        statistics = noise(0, seed)
        for queries in self.rounds():
            statistics = play(list(queries.items()), kernels.fit(MODEL_BYTES, statistics))
        return digest(statistics.tobytes())

    def finish(self, usage: Usage) -> Figures:
        traces = [[keys for _, keys in sorted(visits)] for visits in self.visits.values()]
        used = {key for trace in traces for keys in trace for key in keys}
        sizes = {key: TABLE_BYTES if key.startswith("table") else MODEL_BYTES for key in used}
        room = self.memory_limit - max(usage.at_start.values())
        loaded = sum(farthest_next_use_bytes(trace, sizes, room) for trace in traces)
        # One node computed each key, and did not have to load it.
        ideal, moved = loaded - sum(sizes.values()), usage.loopback + usage.disk_read
        figures = {self.headline: moved / MIB, "farthest-next-use MiB": ideal / MIB}
        return figures | ({"moved / farthest-next-use": moved / ideal} if ideal else {})


def farthest_next_use_bytes(
    trace: Sequence[Sequence[str]], sizes: Mapping[str, int], room: int
) -> int:
    """Bytes that a node loads if it always evicts what it will need last.

    Each entry of `trace` is the keys that one task needs in memory together.
    """
    uses: dict[str, list[float]] = defaultdict(lambda: [math.inf])  # the next one last
    for position in reversed(range(len(trace))):
        for key in trace[position]:
            uses[key].append(position)
    held: set[str] = set()
    loaded = 0
    for keys in trace:
        loaded += sum(sizes[key] for key in keys if key not in held)
        held.update(keys)
        for key in keys:
            uses[key].pop()
        idle = sorted(held.difference(keys), key=lambda key: (uses[key][-1], key))
        while idle and sum(sizes[key] for key in held) > room:
            held.remove(idle.pop())
    return loaded
