"""Deals rows into buckets that each fit in memory: how a partition is sorted or grouped on disk."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import groupby, islice, pairwise
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.coding import Coder
from slackwater.dask_compat.batches.partitions import Spacing, Spooled
from slackwater.dask_compat.batches.spool import Spool
from slackwater.dask_compat.exact import Operation, Types, family_of, is_listed
from slackwater.exchange import sharing
from slackwater.exchange.keys import Part, Words, text_of
from slackwater.exchange.rows import Numbers, offsets_of
from slackwater.exchange.slices import CannotSliceError, runs_within

WORKING_BYTES = 40  # that pandas takes for each row and key, to sort or to group


def too_large(rows: Any, keys: int, copies: int) -> Spooled | None:
    """These rows, if so many copies of them don't fit while they are sorted or grouped."""
    size = rows.size if type(rows) is Spooled else sizes.bytes_of(rows)
    if not len(rows) or copies * size + len(rows) * keys * WORKING_BYTES < sizes.room():
        return None
    if type(rows) is Spooled:
        return rows
    spooled, step = Spooled(Spacing()), max(len(rows) * sizes.batch_bytes() // size, 1)
    spooled.spacing.add(rows.index)
    spooled.in_rows = sharing.by_rows(rows) if rows.ndim == 2 else set()
    for start in range(0, len(rows), step):
        spooled.add(rows.iloc[start : start + step])
    return spooled


def require(operation: Operation, dtypes: Iterable[Any]) -> None:
    if not is_listed(operation, dtypes):
        raise CannotSliceError


def count_buckets(rows: Spooled, keys: int) -> int:
    return int((rows.size + len(rows) * keys * WORKING_BYTES) / sizes.bucket_bytes()) + 1


class Buckets:
    """Each row has a number, which stays with it. A bucket's rows keep their order."""

    def __init__(self) -> None:
        self._spool, self._coder = Spool(), Coder()
        self._pieces: dict[int, list[int]] = defaultdict(list)

    def add(self, frame: Any, numbers: Numbers, buckets: Numbers) -> None:
        if self._coder.takes(frame):
            for bucket, section in self._coder.sections(frame, buckets, numbers):
                self._pieces[bucket].append(self._spool.add(section))
            return
        if (buckets[1:] < buckets[:-1]).any():
            order = np.argsort(buckets.astype(np.min_scalar_type(buckets.max())), kind="stable")
            frame, numbers = frame.take(order), numbers[order]
        edges = offsets_of(np.bincount(buckets)).tolist()
        for bucket, (start, stop) in enumerate(pairwise(edges)):
            if start < stop:
                piece = frame.iloc[start:stop], numbers[start:stop]
                self._pieces[bucket].append(self._spool.add(piece))

    @property
    def used(self) -> list[int]:
        return sorted(self._pieces)

    def __iter__(self) -> Iterator[tuple[Any, Numbers]]:
        """Those that have rows, in order."""
        lists = [self._pieces[each] for each in self.used]
        pieces = self._spool.read(number for each in lists for number in each)
        for each in lists:
            yield _joined(*zip(*self._opened(islice(pieces, len(each))), strict=True))

    def _opened(self, pieces: Iterator[Any]) -> Iterator[tuple[Any, Numbers]]:
        for kind, group in groupby(pieces, type):
            alike = list(group)
            yield from alike if kind is tuple else self._coder.opened(alike, has_numbers=True)


def _joined(frames: Any, numbers: Any) -> tuple[Any, Numbers]:
    if len(frames) == 1:
        return frames[0], numbers[0]
    return pd.concat(frames), np.concatenate(numbers)


def dealt(keys: Iterator[tuple[Any, Any]], count: int) -> Buckets:
    """Takes each batch's keys and the frame to deal. Rows are numbered, and equal keys meet."""
    buckets, start = Buckets(), 0
    for own, frame in keys:
        require(Operation.DEAL, own.dtypes)
        hashes = np.zeros(len(own), np.uint64)
        for _, column in own.items():
            _as_hashed(column).mix_into(hashes)
        Words(np.zeros(len(own), np.int64)).mix_into(hashes)  # which mixes the last key's too
        numbers = np.arange(start, start := start + len(own))
        buckets.add(frame, numbers, ((hashes >> np.uint64(32)) % np.uint64(count)).astype(np.intp))
    return buckets


def by_groups(rows: Spooled, columns: list[Any]) -> Buckets:
    """Each has all the rows of some groups, which follow each other in pandas' order."""
    like = rows.sample
    if not len(rows) or like.index.nlevels > 1 or not {*columns} <= {*like.columns}:
        raise CannotSliceError
    require(Operation.GROUP, like[columns].dtypes)
    if any(each.name in ("object", "category") for each in like[columns].dtypes):
        raise CannotSliceError  # a category with no rows is a group too
    found = pd.concat(each.groupby(columns, dropna=False).size() for each in rows.batches())
    counts = found.groupby(level=list(range(len(columns))), dropna=False).sum()
    most = max(int(sizes.bucket_bytes() * len(rows) / rows.size), 1)
    runs = np.diff([*runs_within(counts.to_numpy(), most)]).ravel()
    chosen, buckets = np.arange(len(runs)).repeat(runs), Buckets()
    for batch in rows.batches():
        groups = batch.groupby(columns, dropna=False)
        if (places := counts.index.get_indexer(groups.size().index)).min() < 0:
            raise CannotSliceError
        own = chosen[places][groups.ngroup().to_numpy()]
        buckets.add(batch, np.zeros(len(batch), np.int8), own)
    return buckets


def _as_hashed(column: Any) -> Part:
    """Equal keys have equal forms. A shuffle's hash won't do, as these rows may all share it."""
    family, values = family_of(column.dtype), column.array
    if family is Types.TEXT:
        return text_of(values)[0]
    if column.dtype.kind == "f":  # the two zeros are equal, and so are all NaNs
        words = np.nan_to_num(column.to_numpy(float, na_value=0) + 0.0).view(np.int64)
    elif family is Types.CATEGORIES:
        words = values.codes
    elif family in Types.TIMES | Types.PERIODS:
        words = values.asi8
    elif family is Types.ARROW_TIMES:
        times = values.__arrow_array__()
        words = times.cast(pa.type_for_alias(f"int{times.type.bit_width}")).fill_null(0).to_numpy()
    elif family is Types.NUMBERS:
        words = column.to_numpy()
    else:
        dtype = column.dtype.numpy_dtype
        words = column.fillna(dtype.type(0).item()).to_numpy(dtype)
    return Words(np.ascontiguousarray(words, np.int64))
