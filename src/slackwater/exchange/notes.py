"""What a source says of itself when one exchange stands for several of Dask's steps.

Dask may join neighbours before it shuffles, and it shuffles many partitions in stages. A *node* is
one of those concatenations. Level 0 joins neighbours, and level n is the nth stage. The nodes of a
level that are made from the same partitions are a *group*, and groups are numbered in order.

A note says nothing of the last stage, since each output can see its own pieces. But if Dask cuts
that stage's nodes again, other outputs' rows pass them, so it takes a bit for each output.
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

    def is_alone(self, output: int) -> bool:
        """Whether no other output is cut out of its node of the last stage."""
        return self.outputs - self.partitions <= output < self.partitions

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
        """Whether the rows pass each node that their group has at a level."""
        if level < self.stages:
            return self._flags(reach, level, self.splits**level)
        passed = np.zeros(-(-self.outputs // self.partitions) * self.partitions, bool)
        passed[: self.outputs] = self.outputs_of(reach)
        return passed.reshape(-1, self.partitions).any(axis=0)

    def outputs_of(self, reach: bytes) -> Any:
        """Whether the rows go to each output, in a route that is cut again."""
        return self._flags(reach, self.stages, self.outputs)

    def _flags(self, reach: bytes, level: int, count: int) -> Any:
        start = sum(self.splits**each for each in range(level))
        data = zlib.decompressobj().decompress(reach, (start + count + 7) // 8)
        return np.unpackbits(np.frombuffer(data, np.uint8))[start : start + count].view(bool)

    def node_of(self, output: Any, level: int) -> Any:
        """Of a group's nodes, the one that leads to an output."""
        return output % self.partitions % self.splits**level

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
