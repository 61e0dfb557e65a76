"""A hot model of many small objects, which is the worst case for sharing between processes."""

from __future__ import annotations

import random
from dataclasses import dataclass
from typing import Any

from benchmarks.compare.workloads.hot import HotObject
from slackwater.bench.workload import Size

RECORDS_A_MIB = 1_750
PICKS = 20_000


@dataclass
class Address:
    street: str
    position: tuple[float, float]


@dataclass
class Customer:
    name: str
    address: Address
    orders: list[int]


class Records(HotObject):
    """Nested dataclasses, of which each task reads 20,000 from all over."""

    default_size = Size(nodes=1, slots=8, cap_mib=2048, keep_mib=400)
    imports = (__name__,)
    TASKS_A_SLOT = 20

    def make(self) -> list[Customer]:
        draw = random.Random(self.size.seed).random
        return [
            Customer(f"customer-{n}", Address(f"street-{n}", (draw(), draw())), [n, 2 * n])
            for n in range(self.size.keep_mib * RECORDS_A_MIB)
        ]

    @staticmethod
    def read(number: int, value: Any) -> float:
        picks = random.Random(number).choices(value, k=PICKS)
        return float(sum(c.address.position[0] + c.orders[1] + len(c.name) for c in picks))
