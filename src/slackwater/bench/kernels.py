"""What the synthetic workloads' tasks do. Workers import this, so it imports only numpy.

The data is 64-bit words that don't compress. Arithmetic wraps around, so a total is the same in
any order, and one wrong word in a partition changes it.
"""

from __future__ import annotations

import importlib
import os
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.uint64]
T = TypeVar("T")

NODE_VARIABLE = "BENCH_NODE"  # names the node to all of its processes
ROW_WORDS = 16
SUMMARY_WORDS = 64
_MULTIPLIER = np.uint64(0xD6E8FEB86659FD93)


def at_pace(seconds: float, function: Callable[..., T], *arguments: Any) -> T:
    """Holds the slot for at least `seconds`, as if the node had a core of its own."""
    started = time.monotonic()
    result = function(*arguments)
    if (left := started + seconds - time.monotonic()) > 0:
        time.sleep(left)
    return result


def import_all(modules: Sequence[str]) -> None:
    for module in modules:
        importlib.import_module(module)


def increment(number: int) -> int:
    return number + 1


def paced_increment(number: int, pace: float) -> int:
    return at_pace(pace, increment, number)


def noise(size: int, *seed: int) -> Words:
    """About `size` bytes, in whole summaries. Stands in for reading a file."""
    count = max(1, size // (8 * SUMMARY_WORDS)) * SUMMARY_WORDS
    return np.random.SFC64(np.random.SeedSequence(seed)).random_raw(count)


def scramble(part: Words) -> Words:
    product: Words = part * _MULTIPLIER
    product ^= product >> np.uint64(32)
    return product


def join(part: Words, table: Words) -> Words:
    """Combines each row with the table entry that its first word points to."""
    entries = table[part[::ROW_WORDS] % np.uint64(table.size)]
    rows: Words = part.reshape(-1, ROW_WORDS) ^ entries.reshape(-1, 1)
    return rows.reshape(-1)


def smooth(part: Words, previous: Words, table: Words) -> Words:
    return join(part - previous * _MULTIPLIER, table)


def summary(part: Words, *tables: Words) -> Words:
    for table in tables:
        part = join(part, table)
    return total_of(part.reshape(-1, SUMMARY_WORDS))


def total_of(summaries: Sequence[Words] | Words) -> Words:
    result: Words = np.add.reduce(summaries)
    return result


def total(*summaries: Words) -> Words:
    return total_of(summaries)


def fit(size: int, statistics: Words) -> Words:
    """A model that depends on every word of the statistics."""
    return noise(size, *statistics.tolist())


def concatenate(*parts: Words) -> Words:
    return np.concatenate(parts)


def summary_of_share(whole: Words, share: int, shares: int, table: Words) -> Words:
    rows = np.array_split(whole.reshape(-1, SUMMARY_WORDS), shares)[share]
    return summary(rows.reshape(-1), table)


def query(index: int, table: Words, seed: int, pace: float = 0.0) -> Words:
    return at_pace(pace, lambda: summary(noise(1 << 20, seed, index), table))


def traced_query(
    index: int, table: Words, other: Words, model: Words, seed: int, pace: float = 0.0
) -> tuple[Words, str, float]:
    """Also says which node ran it, and when."""
    node, started = os.environ.get(NODE_VARIABLE, str(os.getpid())), time.time()
    return summary(query(index, table, seed, pace), other, model), node, started
