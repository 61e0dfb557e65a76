"""What a source says of itself when one exchange stands for several of Dask's steps.

Dask may join neighbours before it shuffles, and it shuffles many partitions in stages. A *node* is
one of those concatenations. Level 0 joins neighbours, and level n is the nth stage.
"""

from __future__ import annotations

import pickle
import zlib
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

    def bits(self, output: int) -> list[Numbers]:
        """For each level that `reach` has, the bits of which any puts rows in the output's node."""
        last, start, levels = output % self.partitions, 0, []
        for count in (self.splits**level for level in range(self.stages)):
            levels.append(np.array([start + last % count]))
            start += count
        return levels + [start + np.arange(last, self.outputs, self.partitions)] * self.is_cut_again


class Outline(NamedTuple):
    """A source's whole index and its rows' outputs, if they can be said briefly."""

    brief: Any  # the index, or only its first time if it has a `freq`
    labels: Numbers
    counts: Numbers

    def frame(self) -> Any:
        labels, index = np.repeat(self.labels, self.counts).astype(np.intp), self.brief
        if len(index) < len(labels):
            make = pd.date_range if index.dtype.kind == "M" else pd.timedelta_range
            index = make(index[0], periods=len(labels), freq=index.freq, unit=index.unit)
        return pd.DataFrame({"to": labels}, index)


class Note(NamedTuple):
    form: bytes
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
    if index.dtype.kind not in "iMm" or not (is_spaced(index) or len(index) <= MOST_OUTLINED):
        return None
    changes = labels[1:] != labels[:-1]
    if np.count_nonzero(changes) >= MOST_OUTLINED:
        return None
    starts = np.flatnonzero(np.append(len(labels) > 0, changes))
    brief = index[:1] if is_spaced(index) and index.dtype.kind != "i" else index
    return Outline(brief, labels[starts], np.diff(starts, append=len(labels)))
