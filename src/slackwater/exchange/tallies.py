"""Counts of rows that are added up in parts, and stop at "several"."""

from __future__ import annotations

import zlib
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

SEVERAL = 2


class Tally(NamedTuple):
    """The rows that some neighbouring groups have for each node of the next level."""

    groups: range
    width: int
    data: bytes

    @classmethod
    def of(cls, groups: range, width: int, rows: Iterable[tuple[int, Any]]) -> Tally:
        """Each of `rows` is a group, and some of its rows' counts by node."""
        sums = np.zeros((len(groups), width), np.uint8)
        for group, counts in rows:
            _add(sums[group - groups.start], counts)
        return cls(groups, width, zlib.compress(sums.data, 1))


def total(parts: list[Tally]) -> Any:
    """By group and node. The parts are in order, and cover all groups."""
    sums = np.zeros((parts[-1].groups.stop, parts[0].width), np.uint8)
    for groups, width, data in parts:
        counts = np.frombuffer(zlib.decompress(data), np.uint8).reshape(-1, width)
        _add(sums[groups.start : groups.stop], counts)
    return sums


def _add(sums: Any, counts: Any) -> None:
    np.minimum(sums + counts, SEVERAL, out=sums)
