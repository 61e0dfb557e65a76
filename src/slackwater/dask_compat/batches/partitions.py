"""Partitions that are had a batch at a time, and all that makes them equal to Dask's whole ones.

That is more than their values: the class of their index shows in later results, and which columns
share a block, or lie row by row, shows in the last digits of totals. See `exchange/sharing`.
"""

from __future__ import annotations

import errno
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd
from fsspec.implementations.local import LocalFileOpener

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.coding import Coder
from slackwater.dask_compat.batches.spool import Spool
from slackwater.exchange import sharing
from slackwater.exchange.chunks import is_arrows_float
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.notes import is_spaced, unspaced
from slackwater.exchange.slices import are_alike
from slackwater.objects import is_plain_s3
from slackwater.serialization import deserialize, serialize
from slackwater.task import worker


class AgainError(Exception):
    """A source has found that its earlier batches lacked the whole's types. It now knows better."""


class Source(ABC):
    """Batches which, end to end, are a partition. There is at least one, if only with no rows."""

    # If its batches' MultiIndexes differ in their levels, the whole's are sorted, or else these are
    # in the order of its rows.
    has_levels_in_order = False
    has_unspaced_levels = False  # the whole's have no `freq`, which joining batches' would infer
    is_cheap = False  # to have again: no dearer than reading a spool
    settled: Spooled | None = None  # a partition of which it has the rows, with the same types

    @abstractmethod
    def batches(self) -> Iterator[Any]:
        """May raise AgainError, or CannotSliceError."""

    def doubled(self, batch: Any) -> Any:
        """The latest batch's rows, each twice or more, with floats that lie as the whole's do.

        One row does not show that, and a step may leave only one.
        """
        return twice(batch, sharing.by_rows(batch) if batch.ndim == 2 else set())

    def close(self) -> None:  # noqa: B027
        """Its batches are not wanted again."""


class Partition(Source):
    """One that a task may be given in place of a frame."""

    @abstractmethod
    def whole(self) -> Any: ...


@dataclass
class File(Partition):
    """One that has yet to be read, and so is small to store."""

    column: Any  # that is taken from its frame, if it is a series
    tags: dict[str, str] = field(
        default_factory=dict, kw_only=True
    )  # of its files' versions, by path

    @abstractmethod
    def frames(self) -> Iterator[Any]: ...

    @abstractmethod
    def frame(self) -> Any: ...

    def batches(self) -> Iterator[Any]:
        return map(self.chosen, self.frames())

    def whole(self) -> Any:
        return self.chosen(self.frame())

    def chosen(self, frame: Any) -> Any:
        return frame if self.column is None else frame[self.column]

    def check_version(self, opened: Any) -> None:
        """An open file stays one version. This holds every pass to the same one."""
        if is_plain_s3(getattr(opened, "fs", None)):
            from slackwater.objects.ranges import Replaced

            tag = opened.details.get("ETag", "")
            if self.tags.setdefault(opened.path, tag) != tag:
                raise Replaced(opened.path, self.tags[opened.path])
        elif isinstance(opened, LocalFileOpener):
            found = os.fstat(opened.fileno())
            tag = f"{found.st_ino} {found.st_size} {found.st_mtime_ns}"
            if self.tags.setdefault(opened.path, tag) != tag:
                raise OSError(errno.EBUSY, "it was replaced as it was being read", opened.path)


@dataclass(slots=True)
class Handed:
    """A partition that the next step takes out, so that it can be freed before that step ends."""

    value: Any

    def take(self) -> Any:
        value = self.value
        if worker.task is not None:  # Dask's own schedulers may give it to several
            del self.value
        return value

    def __reduce__(self) -> tuple[Any, ...]:
        return whole_of, (self.value,)


def whole_of(value: Any) -> Any:
    return value.whole() if isinstance(value, Partition) else value


def twice(batch: Any, in_rows: set[int]) -> Any:
    batch = batch.take(np.arange(len(batch)).repeat(2))
    return sharing.laid(batch, in_rows) if batch.ndim == 2 else batch


def numbered(batches: Iterable[Any]) -> Iterator[Any]:
    """With their rows numbered from 0, as one partition's."""
    count = 0
    for batch in batches:
        batch.index = pd.RangeIndex(count, count := count + len(batch), name=batch.index.name)
        yield batch


def end_to_end(pieces: list[Any]) -> Any:
    """Of a column. Arrow's floats become one chunk, as they are added chunk by chunk."""
    column = pd.concat(pieces, ignore_index=True)
    if is_arrows_float(column.dtype):
        values = column.array.__arrow_array__().combine_chunks()
        return pd.Series(pd.arrays.ArrowExtensionArray(values), name=column.name, copy=False)
    return column


def detached(value: Any) -> Any:
    """A column or an index that keeps no more of its batch alive. `copy` shares Arrow's memory."""
    value = value if isinstance(value, pd.Index) else value.reset_index(drop=True)
    return deserialize(memoryview(bytearray().join(serialize(value).parts)))


def widen(frame: Any, like: Any) -> None:
    """Casts its columns to the other's types."""
    for at, (own, wide) in enumerate(zip(frame.dtypes, like.dtypes, strict=True)):
        if not same_dtype(own, wide):
            frame.isetitem(at, frame.iloc[:, at].astype(wide))


def first_row(value: Any) -> Any:
    """A copy, which keeps no more of the value alive."""
    row = value.take(range(min(len(value), 1)))
    if len(value) or type(index_of(row)) is type(index := index_of(value)):
        return row
    return index if value is index else row.set_axis(index)  # pandas 2's `take` has lost a range


def index_of(value: Any) -> Any:
    return value if isinstance(value, pd.Index) else value.index


class Spacing:
    """Whether batches' labels, end to end, are a range, or times with a `freq`."""

    def __init__(self) -> None:
        self.is_even = True
        self._labels = range(0)
        self._times: Any = None  # the last

    def add(self, index: Any) -> None:
        self.is_even &= is_spaced(index)
        if not (self.is_even and len(index)):
            return
        if isinstance(index, pd.RangeIndex):
            self._extend(range(index.start, index.stop, index.step))
            return
        if (last := self._times) is not None:
            self.is_even = last.freq == index.freq and last[0] + last.freq == index[0]
        self._times = index[-1:].copy(deep=True)

    def _extend(self, more: range) -> None:
        if not (labels := self._labels):
            self._labels = more
            return
        step = more[0] - labels[-1]
        self.is_even = bool(step) and all(len(e) == 1 or e.step == step for e in (labels, more))
        self._labels = range(labels[0], more[-1] + step, step or 1)

    @property
    def has_freq(self) -> bool:
        return self.is_even and self._times is not None

    @property
    def is_range(self) -> bool:
        return self.is_even and self._times is None

    def as_range(self, name: Any) -> Any:
        return pd.RangeIndex.from_range(self._labels, name)

    def with_freq(self, index: Any) -> Any:
        return type(index)(index, freq=self._times.freq) if self.is_even else index


class Spooled(Partition):
    """A partition whose batches have all been made, and have one type. Stored, it is whole."""

    def __init__(self, spacing: Spacing, again: Callable[[], Iterator[Any]] | None = None) -> None:
        """If they can be had `again`, batches are only noted."""
        self.spacing, self.size, self._again = spacing, 0, again
        self.sample: Any = None  # with no rows only if no batch has any
        self.in_rows: set[int] = set()
        self.counts: list[int] = []  # of the batches that have rows
        self.seams: list[int] = []  # the rows where the whole's Arrow chunks begin, after the first
        self.spool = Spool()
        self._coders = Coder(with_index=False), Coder(with_index=True)
        self._levels: Any = None  # an index with the latest
        self._layouts: list[tuple[Any, sharing.Groups]] = []  # the distinct ones

    def add(self, batch: Any, shows_layout: bool = True) -> None:
        """Rows that a filter has dropped may still have set columns apart, and so show a layout."""
        if self.sample is None or (len(batch) and not self.counts):
            self.sample = first_row(batch)
        if len(batch):
            before = self.spool.size
            if self._again is None:
                self._store(batch)
            has_levels = self._levels is not None  # which batches share, and the spool counts
            plain = sizes.bytes_of(batch.reset_index(drop=True) if has_levels else batch)
            self.size += max(plain, self.spool.size - before)
            self.counts.append(len(batch))
        if batch.ndim == 2 and shows_layout:
            groups = sharing.groups_of(batch)
            if not any(own == groups and have_same_types(row, batch) for row, own in self._layouts):
                self._layouts.append((first_row(batch), groups))

    def __len__(self) -> int:
        return sum(self.counts)

    def __reduce__(self) -> tuple[Any, ...]:
        return whole_of, (self.whole(),)

    def keep(self) -> None:
        """Stores the batches that were only noted."""
        batches, self._again = self._again() if self._again else (), None
        for batch in filter(len, batches):
            self._store(batch)

    @property
    def is_on_disk(self) -> bool:
        """Or it would be, if it were stored plainly."""
        return self.size > sizes.held_bytes() or self._again is not None

    @property
    def is_cheap(self) -> bool:  # type: ignore[override]
        return self.is_on_disk

    @property
    def settled(self) -> Spooled:  # type: ignore[override]
        return self

    def _store(self, batch: Any) -> None:
        """A MultiIndex's levels may be as long as the partition, so are stored only if new."""
        index, codes = index_of(batch), None
        if isinstance(index, pd.MultiIndex) and batch is not index:
            if self._levels is None or not have_same_levels(index, self._levels):
                self._levels = index[:0]
                self.spool.add(_Levels(self._levels))
            batch, codes = batch.reset_index(drop=True), list(index.codes)
        spaced = index_of(batch) if is_spaced(index_of(batch)) else None
        if self.spool.is_slow and (coder := self._coders[spaced is None]).takes(batch):
            ((_, batch),) = coder.sections(batch)
        self.spool.add((batch, spaced, codes))

    def _read(self) -> Iterator[Any]:
        if self._again:
            yield from filter(len, self._again())
        like = None
        for stored in self.spool.read(range(len(self.spool.lengths))):
            if type(stored) is _Levels:
                like = stored.index
                continue
            batch, spaced, codes = stored
            if type(batch) is np.ndarray:
                ((batch, _),) = self._coders[spaced is None].opened([batch])
                batch.index = batch.index if spaced is None else spaced
            yield batch if like is None else batch.set_axis(_with_codes(like, codes))

    @property
    def groups(self) -> sharing.Groups:
        first, *others = [e for row, e in self._layouts if have_same_types(row, self.sample)] or [
            []
        ]
        for each in others:
            first = sharing.common(first, each)
        return first

    def batches(self) -> Iterator[Any]:
        if not self.counts:
            yield self._labelled(self.sample.copy())
        groups = self.groups
        for batch in self._read():
            yield self._labelled(sharing.arranged(batch, groups, self.in_rows))

    def doubled(self, batch: Any) -> Any:
        return twice(batch, self.in_rows)

    def whole(self) -> Any:
        if not self.counts:
            return next(self.batches())
        return self._joined(self._read(), len(self), self.spacing)

    def in_runs_of(self, rows: int) -> Iterator[Any]:
        """Batches of exactly this many rows, but for the last. Their indexes have no spacing."""
        return self.slices([*range(0, len(self), rows), len(self)], keeps_range=False)

    def slices(self, edges: Iterable[int], keeps_range: bool = True) -> Iterator[Any]:
        """From the first row on. None is empty, and times lose their `freq`."""
        batches = self._read()
        left: list[Any] = []

        def pieces(count: int) -> Iterator[Any]:
            while count:
                batch = left.pop() if left else next(batches)
                if len(batch) > count:
                    left.append(batch.iloc[count:])
                yield (batch := batch.iloc[:count])
                count -= len(batch)

        for start, stop in pairwise(edges):
            spacing = Spacing()
            spacing.is_even = keeps_range and self.spacing.is_range
            if spacing.is_even:
                spacing.add(self.spacing.as_range(None)[start:stop])
            yield self._joined(pieces(stop - start), stop - start, spacing)

    def _labelled(self, batch: Any) -> Any:
        if self.spacing.is_even:
            return batch
        if isinstance(batch, pd.Index):
            return unspaced(batch)
        batch.index = unspaced(batch.index)
        return batch

    def _joined(self, batches: Iterable[Any], rows: int, spacing: Spacing) -> Any:
        """Only one column is ever there twice, and none of NumPy's or Arrow's."""
        sample, like = self.sample, index_of(self.sample)
        table = Table(as_frame(sample), self.groups, self.in_rows, rows)
        labels = None if spacing.is_range else _Labels(self, rows)
        for batch in batches:
            table.add(as_frame(batch))
            if labels:
                labels.add(index_of(batch))
        index = spacing.with_freq(labels.index()) if labels else spacing.as_range(like.name)
        if isinstance(sample, pd.Index):
            return index
        return table.like(sample, index)


@dataclass(slots=True)
class _Levels:
    index: Any


def _with_codes(like: Any, codes: Any) -> Any:
    return pd.MultiIndex(like.levels, codes, names=like.names, verify_integrity=False)


def as_frame(value: Any) -> Any:
    if isinstance(value, pd.Index):
        return pd.DataFrame(index=pd.RangeIndex(len(value)))
    return value.to_frame(0) if value.ndim == 1 else value


class Table:
    """Columns that are filled batch by batch."""

    def __init__(self, like: Any, groups: sharing.Groups, in_rows: set[int], rows: int) -> None:
        dtypes, grouped = list(like.dtypes), {place for group in groups for place in group}
        plain = (at for at, each in enumerate(dtypes) if isinstance(each, np.dtype))
        groups = groups + [[at] for at in plain if at not in grouped]
        self._blocks = sharing.Blocks(groups, dtypes, rows, in_rows=in_rows)
        others = (at for at in range(len(dtypes)) if at not in self._blocks.shared)
        self._pieces: dict[int, list[Any]] = {at: [] for at in others}
        self._filled, self._is_blank = 0, not dtypes

    def add(self, frame: Any) -> None:
        rows = slice(self._filled, self._filled + len(frame))
        for place, (_, column) in enumerate(frame.items()):
            if place in self._pieces:
                self._pieces[place].append(detached(column))
            else:
                self._blocks.shared[place][rows] = column.to_numpy()
        self._filled = rows.stop

    def frame(self) -> Any:
        for place in list(self._pieces):
            self._blocks.put(place, end_to_end(self._pieces.pop(place)))
        return pd.DataFrame(index=range(self._filled)) if self._is_blank else self._blocks.frame()

    def like(self, sample: Any, index: Any) -> Any:
        """A frame with the sample's columns, or a series with its name."""
        whole = self.frame()
        whole.index = index  # pandas 2's `set_axis` joins blocks
        if sample.ndim == 1:
            return whole.iloc[:, 0].copy(deep=False).__finalize__(sample)
        whole.columns = sample.columns
        return whole.__finalize__(sample)


class _Labels:
    """Joined as columns, since `append` would look through objects for another type."""

    def __init__(self, spooled: Spooled, rows: int) -> None:
        self._like, self._is_in_order = index_of(spooled.sample), spooled.has_levels_in_order
        self._is_unspaced = spooled.has_unspaced_levels
        self._runs: list[tuple[Any, list[Any]]] = []  # a MultiIndex, and the codes in its levels
        is_flat = not isinstance(self._like, pd.MultiIndex)
        self._table = Table(labels_in(self._like), [], set(), rows) if is_flat else None

    def add(self, index: Any) -> None:
        if self._table:
            self._table.add(labels_in(index))
            return
        if not (self._runs and have_same_levels(index, self._runs[-1][0])):
            self._runs.append((detached(index[:0]), []))
        self._runs[-1][1].append(np.vstack(index.codes))

    def index(self) -> Any:
        if self._table:
            labels = self._table.frame()[0].array
            return pd.Index(labels, self._like.dtype, False, self._like.name, tupleize_cols=False)
        first, *others = (_with_codes(like, list(np.hstack(codes))) for like, codes in self._runs)
        if not others:
            return first
        if not self._is_in_order:
            whole = first.append(others)
            if self._is_unspaced:
                levels = [unspaced(e) if e.dtype.kind in "mM" else e for e in whole.levels]
                return whole.set_levels(levels, verify_integrity=False)
            return whole
        united = (_united([first, *others], at) for at in range(first.nlevels))
        codes, labels = zip(*united, strict=True)
        return pd.MultiIndex(labels, codes, names=first.names, verify_integrity=False)


def _united(indexes: list[Any], level: int) -> tuple[Any, Any]:
    """Their codes end to end, and the labels in the order in which they come. None is missing."""
    found = [pd.factorize(each.codes[level]) for each in indexes]
    first, *others = (
        e.levels[level].take(used) for e, (_, used) in zip(indexes, found, strict=True)
    )
    places, labels = first.append(others).factorize()
    by_index = np.split(places, np.cumsum([len(used) for _, used in found])[:-1])
    return np.concatenate([e[own] for e, (own, _) in zip(by_index, found, strict=True)]), labels


def labels_in(index: Any) -> Any:
    """A frame with a column for each level. Its own labels are all numbers."""
    levels = map(index.get_level_values, range(index.nlevels))
    columns = (pd.Series(each.array, dtype=each.dtype, copy=False) for each in levels)
    return pd.DataFrame(dict(enumerate(columns)), copy=False)


def have_same_types(one: Any, other: Any) -> bool:
    """A MultiIndex's are those of its levels, whichever labels are missing."""
    if isinstance(one, pd.Index):
        one, other = (pd.DataFrame(index=each) for each in (one, other))
    if type(one.index) is type(other.index) is pd.MultiIndex:
        pairs = zip(one.index.levels, other.index.levels, strict=False)
        if one.index.names != other.index.names or not all(
            same_dtype(a.dtype, b.dtype) for a, b in pairs
        ):
            return False
        one, other = (each.reset_index(drop=True) for each in (one, other))
    return are_alike(one, other)


def have_same_levels(one: Any, other: Any) -> bool:
    pairs = zip(one.levels, other.levels, strict=True)
    return all(a._values is b._values or a.identical(b) for a, b in pairs)
