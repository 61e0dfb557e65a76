"""What a source says of itself when one exchange stands for several of Dask's steps.

Dask may join neighbours before it shuffles, and it shuffles many partitions in stages. A *node* is
one of those concatenations. Level 0 joins neighbours, and level n is the nth stage.
"""

from __future__ import annotations

import pickle
import zlib
from collections.abc import Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from slackwater.exchange.rows import Numbers

MOST_OUTLINED = 64  # runs of rows for one output, in a source whose index is outlined


class Route(NamedTuple):
    """The shape of Dask's shuffle."""

    partitions: int
    outputs: int
    stages: int
    splits: int
    ignores_index: bool

    @property
    def is_cut_again(self) -> bool:
        """Whether each node of the last stage is cut up into several outputs."""
        return self.stages > 1 and self.outputs != self.partitions

    def reach(self, labels: Numbers) -> bytes:
        """A bit for each node that has rows for several outputs, set if these rows pass it."""
        outputs = np.bincount(labels, minlength=self.outputs) > 0
        last = np.flatnonzero(outputs) % self.partitions
        counts = (self.splits**level for level in range(self.stages))
        bits = [np.bincount(last % count, minlength=count) > 0 for count in counts]
        return zlib.compress(np.packbits(np.concatenate(bits + [outputs] * self.is_cut_again)).data)

    @property
    def levels(self) -> int:
        """How many of them `reach` has."""
        return self.stages + self.is_cut_again

    def nodes(self, reach: bytes, level: int) -> Any:
        """Whether the rows pass each node that their group has at a level.

        An output's node is `output % partitions % splits**level`.
        """
        start = sum(self.splits**each for each in range(level))
        count = self.splits**level if level < self.stages else self.outputs
        bits = np.unpackbits(np.frombuffer(zlib.decompress(reach), np.uint8), count=start + count)
        if level < self.stages:
            return bits[start:] > 0
        last = np.flatnonzero(bits[start:]) % self.partitions
        return np.bincount(last, minlength=self.partitions) > 0

    def bits(self, output: int) -> list[Numbers]:
        """For each level that `reach` has, the bits of which any puts rows in the output's node."""
        last, start, levels = output % self.partitions, 0, []
        for count in (self.splits**level for level in range(self.stages)):
            levels.append(np.array([start + last % count]))
            start += count
        return levels + [start + np.arange(last, self.outputs, self.partitions)] * self.is_cut_again


class Outline(NamedTuple):
    """A source's index and its rows' outputs, in brief: enough to tell what stays evenly spaced."""

    spaced: Any  # a RangeIndex, or the first time of an index with a `freq`; otherwise None
    runs: list[tuple[int, Sequence[int]]]  # an output, and the labels of consecutive rows for it

    def frame(self) -> Any:
        outputs = np.array([output for output, _ in self.runs], np.intp)
        outputs, index = np.repeat(outputs, [len(run) for _, run in self.runs]), self.spaced
        if index is None:
            index = pd.Index(
                np.concatenate([outputs[:0], *(pd.Index(run) for _, run in self.runs)])
            )
        elif len(index) < len(outputs):
            make = pd.date_range if index.dtype.kind == "M" else pd.timedelta_range
            index = make(index[0], periods=len(outputs), freq=index.freq, unit=index.unit)
        return pd.DataFrame({"to": outputs}, index)


class Note(NamedTuple):
    form: bytes  # with its blocks, as a layout
    rows: int
    reach: bytes
    outline: Outline | None
    samples: Any  # an index with a label of each kind that the source has; None if it is not kept
    sample_reaches: list[bytes]  # of all the rows of each kind


def write(route: Route, form: bytes, labels: Numbers, index: Any) -> bytes:
    """`index` is None unless it is kept."""
    reach = route.reach(labels)
    if index is None or isinstance(index, pd.MultiIndex):
        return pickle.dumps(Note(form, len(labels), reach, None, None, []), 5)
    firsts, reaches = np.arange(min(len(index), 1)), [reach][: len(index)]
    if index.dtype == object or index.hasnans:
        kinds = index.isna() * 1
        if index.dtype == object:
            kinds += 2 * pd.factorize(np.fromiter(map(type, index), object, len(index)))[0]
        firsts = np.unique(kinds, return_index=True)[1]
        reaches = [route.reach(labels[kinds == kinds[first]]) for first in firsts]
    note = Note(form, len(labels), reach, _outline(index, labels), index.take(firsts), reaches)
    return pickle.dumps(note, 5)


def is_spaced(index: Any) -> bool:
    """Whether an index knows that it is evenly spaced."""
    is_times = isinstance(index, pd.DatetimeIndex | pd.TimedeltaIndex)
    return index.freq is not None if is_times else isinstance(index, pd.RangeIndex)


def unspaced(index: Any) -> Any:
    if not is_spaced(index):
        return index
    if isinstance(index, pd.RangeIndex):
        return pd.Index(index.to_numpy(), name=index.name)
    return type(index)(index, freq=None)


def _outline(index: Any, labels: Numbers) -> Outline | None:
    changes = labels[1:] != labels[:-1]
    if (
        not (is_spaced(index) or index.dtype == np.int64)
        or np.count_nonzero(changes) >= MOST_OUTLINED
    ):
        return None
    starts = np.flatnonzero(np.append(len(labels) > 0, changes)).tolist()
    runs = [(int(labels[at]), range(at, stop)) for at, stop in pairwise([*starts, len(labels)])]
    if is_spaced(index):
        return Outline(index if isinstance(index, pd.RangeIndex) else index[:1], [*runs])
    values = index.to_numpy()
    return Outline(None, [(label, _brief(values[run.start : run.stop])) for label, run in runs])


def _brief(values: Numbers) -> Sequence[int]:
    """These numbers if they are evenly spaced. Otherwise any others that are not."""
    first, steps = int(values[0]), np.diff(values)
    step = int(values[1]) - first if len(steps) else 1
    is_even = step != 0 and (steps == steps[:1]).all()
    return range(first, first + step * len(values), step) if is_even else (0, 0)
