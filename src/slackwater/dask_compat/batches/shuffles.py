"""An exchange as a sink: a source that is too large for memory is cut a batch at a time.

Its block has a piece for each batch and output. It waits in a spool, and is streamed to its place.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
from xxhash import xxh3_64

from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.partitions import Spooled, whole_of
from slackwater.dask_compat.batches.pipeline import spooled_if_large
from slackwater.dask_compat.batches.spool import Spool
from slackwater.exchange import blocks, columns, frames, notes, sharing, steps
from slackwater.exchange.rows import Fixed, Rows, Text, chunks, offsets_of
from slackwater.protocol.base import basis_of
from slackwater.serialization import Streamed, meaning_of, serialize_result

LEAST_LARGE = 24 * MIB  # of a source that a smaller worker might have taken in batches


def cut_source(source: Any, *arguments: Any) -> Any:
    """In place of `frames.cut_encoded`, for a source that may be a `Partition`."""
    rows, cutting = spooled_if_large(source), _Cutting(*arguments)
    if type(rows) is Spooled and cutting.suits(rows):
        meaning = _Meaning(rows.sample, rows.groups, rows.spacing.is_even, cutting.index)
        return partial(_divided, cutting.of(rows, meaning), meaning.value)
    cut = frames.cut_encoded(frame := whole_of(rows), *arguments)
    if cut.layout != frames.PICKLED and sizes.bytes_of(frame) >= LEAST_LARGE:
        is_even = notes.is_spaced(frame.index)
        meaning = _Meaning(frame, sharing.groups_of(frame), is_even, cutting.index)
        if not sharing.by_rows(frame) and meaning.add(cut):
            cut.meaning = meaning.value()
    return cut


def split_source(source: Any, count: int) -> Any:
    """In place of `frames.cut_evenly`, likewise."""
    rows = spooled_if_large(source)
    if type(rows) is not Spooled or not _has_plain_slices(rows, count):
        return frames.cut_evenly(whole_of(rows), count)
    meanings: list[int] = []

    def pickled(piece: Any) -> Rows:
        stored = serialize_result(piece, dense=True)
        meanings.append(stored.meaning or stored.checksum())
        return chunks([len(meanings) - 1], [stored.tobytes()])

    pieces = map(pickled, rows.slices(frames.even_edges(len(rows), count)))
    return partial(_divided, pieces, lambda: basis_of([*meanings, *range(count)]) or 1)


def _has_plain_slices(rows: Spooled, count: int) -> bool:
    is_flat = rows.sample.index.nlevels == 1 and not rows.spacing.has_freq
    return is_flat and rows.is_on_disk and not rows.in_rows and len(rows) >= 2 * count


@dataclass(slots=True)
class _Cutting:
    """The arguments of `frames.cut`."""

    by: str
    meta: Any
    index: int
    piece: int
    only: list[int] | None
    blanks: int
    route: notes.Route | None = None
    note_place: int = 0

    def suits(self, rows: Spooled) -> bool:
        """Whether the whole would travel as flat columns, and with no floats row by row."""
        is_kept = self.index == frames.KEPT
        if not (rows.is_on_disk and len(rows) > 1 and columns.is_flat(rows.sample, is_kept)):
            return False
        if rows.in_rows or (is_kept and rows.sample.index.dtype == object):
            return False
        may_stay_spaced = is_kept and self.route is None and rows.spacing.is_even
        return not (may_stay_spaced and _are_in_order(each[self.by] for each in rows.batches()))

    def of(self, rows: Spooled, meaning: _Meaning) -> Iterator[Rows]:
        layout, noted = None, Spooled(rows.spacing)
        for batch in rows.batches():
            if layout is None:
                layout = frames.layout_of(batch, self.meta, self.index)
            if self.route:
                labels = batch[[self.by]]
                noted.add(labels if self.index == frames.KEPT else labels.reset_index(drop=True))
            meaning.add(cut := self._cut(batch, layout))
            yield cut
            del batch, cut
        if self.route and layout is not None:
            cut, labels = self._cut(rows.sample.iloc[:0], layout), noted.whole()
            cut.note = frames.note_of(labels, self.by, self.index, self.route, layout)
            cut.note_place = self.note_place
            yield cut

    def _cut(self, batch: Any, layout: bytes) -> Rows:
        if self.index == frames.KEPT:
            batch = batch.set_axis(notes.unspaced(batch.index))
        cut = frames.cut_encoded(batch, self.by, self.meta, self.index, self.piece, self.only)
        cut.layout = layout
        return cut


def _are_in_order(batches: Iterable[Any]) -> bool:
    """Whether these labels never fall, or always do."""
    falls, last = set[bool](), np.zeros(0, np.intp)
    for labels in batches:
        falls.update(np.unique(np.diff(np.append(last, labels)) < 0).tolist())
        if len(falls) > 1:
            return False
        last = np.asarray(labels)[-1:]
    return True


class _Meaning:
    """Of a source's rows, wherever its batches end. So any worker may make a lost block again."""

    def __init__(self, like: Any, groups: sharing.Groups, is_even: bool, index: int) -> None:
        form, labels = like.iloc[:0].reset_index(drop=True), like.index
        said = (labels.name, labels.dtype, is_even) if index == frames.KEPT else None
        self._form = [meaning_of(form, MIB), meaning_of([groups, repr(said)], MIB)]
        self._digests: dict[tuple[int, int], xxh3_64] = defaultdict(xxh3_64)
        self._others: list[int] = []  # of batches with objects, or with bytes that may not be set

    def add(self, rows: Rows) -> bool:
        """False if it depends on where this batch ends after all."""
        if not all(map(_is_plain, rows.columns)):
            self._others.append(rows.meaning)
            return False
        for place, column in enumerate([Fixed(rows.labels), *rows.columns]):
            for kind, values in enumerate(_arrays_of(column)):
                self._digests[place, kind].update(np.ascontiguousarray(values).view(np.uint8).data)
        return True

    def value(self) -> int:
        if not all(known := self._form + self._others):
            return 0
        return basis_of([*known, *(each.intdigest() >> 1 for each in self._digests.values())]) or 1


def _is_plain(column: Any) -> bool:
    return isinstance(column, Text) or (isinstance(column, Fixed) and column.values.ndim == 1)


def _arrays_of(column: Any) -> list[Any]:
    if isinstance(column, Text):
        offsets = column.offsets
        return [np.diff(offsets), np.frombuffer(column.data, np.uint8)[offsets[0] : offsets[-1]]]
    values = column.values
    if values.dtype.kind in "fc" and (is_nan := np.isnan(values)).any():  # whose bits may vary
        return [np.where(is_nan, values.dtype.type(np.nan), values)]
    return [values]


def _divided(
    batches: Iterable[Rows], meaning: Callable[[], int], source: int, count: int, teams: int
) -> Streamed:
    """As `steps.divide`. Only the first batch's empty pieces are sent."""
    spool, sections = Spool(), [_Section() for _ in range(teams or count)]
    for at, rows in enumerate(batches):
        used = np.unique(rows.labels.astype(np.intp) % (teams or count)).tolist()
        (block,) = steps.divide(rows, source, count, teams).parts
        for number in used if at and not rows.note else range(len(sections)):
            start, end, _ = blocks.find(block, number)
            if start < end:
                sections[number].add(block[start + blocks.FRAME.size : end], spool)
        del rows, block
    ends = offsets_of([each.size and blocks.FRAME.size + each.size for each in sections])[1:]
    checksums = np.array([each.size and each.digest.intdigest() for each in sections], np.uint64)
    index = blocks.HEAD.pack(blocks.MARK, len(sections)) + ends.tobytes() + checksums.tobytes()
    padding = bytes(max(INLINE_BYTES + 1 - len(index) - int(ends[-1]), 0))
    pieces = spool.read(number for each in sections for number in each.numbers)
    parts = chain([index], *(each.parts(pieces) for each in sections), [padding])
    return Streamed(map(memoryview, parts), len(index) + int(ends[-1]) + len(padding), meaning())


class _Section:
    def __init__(self) -> None:
        self.size, self.digest, self.numbers = 0, xxh3_64(), list[int]()

    def add(self, pieces: memoryview, spool: Spool) -> None:
        self.size += len(pieces)
        self.digest.update(pieces)
        self.numbers.append(spool.add(np.frombuffer(pieces, np.uint8)))

    def parts(self, pieces: Iterator[Any]) -> Iterator[Any]:
        if self.size:
            yield blocks.FRAME.pack(self.size, self.digest.intdigest())
            yield from (next(pieces) for _ in self.numbers)
