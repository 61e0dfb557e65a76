"""A hot result that is a plain Python object. Workers import this, so it imports little."""

from __future__ import annotations

import numpy as np

from slackwater.bench.kernels import at_pace
from slackwater.bench.workload import Client, Size, Workload, digest

ENTRIES_A_MIB = 7_000  # as live objects: a short string, an integer, and their room in the dict
PICKS = 2_000


class Lookup(Workload):
    """One task builds a dict of `keep_mib`, and every slot runs 100 tasks that read from it."""

    default_size = Size(nodes=1, slots=8, cap_mib=16384, keep_mib=2048, pace=0.05)
    imports = (__name__,)

    @property
    def tasks(self) -> int:
        return self.scaled(100 * self.size.nodes * self.size.slots)

    def run(self, client: Client) -> str:
        size = self.size
        table = client.submit(prices, size.seed, size.keep_mib)
        futures = [client.submit(at_pace, size.pace, bill, n, table) for n in range(self.tasks)]
        return digest(repr(client.gather(futures)).encode())

    def reference(self) -> str:
        table = prices(self.size.seed, self.size.keep_mib)
        return digest(repr([bill(n, table) for n in range(self.tasks)]).encode())


def prices(seed: int, mib: int) -> dict[str, int]:
    cents = np.random.default_rng([seed, 7]).integers(1_000, 2**40, mib * ENTRIES_A_MIB)
    return {f"product-{number}": price for number, price in enumerate(cents.tolist())}


def bill(basket: int, table: dict[str, int]) -> int:
    picks = np.random.default_rng([8, basket]).integers(0, len(table), PICKS)
    return sum(table[f"product-{pick}"] for pick in picks.tolist())
