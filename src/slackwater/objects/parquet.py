"""Fetches the chunks of a Parquet file that a read will want."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from slackwater.config.limits import KIB, MIB
from slackwater.objects.clients import together
from slackwater.objects.files import File, Span
from slackwater.objects.ranges import Version

TAIL = 128 * KIB  # in which most footers fit
SMALL = MIB  # such a file comes sooner than an answer to a second request
HOLE = 8 * KIB  # Arrow reads across one of this size
MARGIN, MOST_WASTED = 0.005, 0.1  # of a guess: at each edge, of the file; in all, of what is wanted

_MAGIC = b"PAR1"


@dataclass
class _Layout:
    """Where the wanted chunks were in the latest file. A table's files are mostly alike."""

    subject: object
    size: int
    spans: list[Span]
    is_typical: bool  # they were where the file before had suggested, or there was none

    def guess(self, subject: object, size: int) -> list[Span]:
        if subject != self.subject:
            return []
        scale, margin = size / self.size, int(MARGIN * size)
        spans = [(int(start * scale), int(end * scale)) for start, end in self.spans]
        spans = _joined((max(start - margin, 0), min(end + margin, size)) for start, end in spans)
        return spans if _length(spans) <= (1 + MOST_WASTED) * _length(self.spans) else []


_latest = _Layout(None, 0, [], False)


class Parquet:
    """Some columns of some row groups of a file. None stands for all."""

    def __init__(
        self, version: Version, columns: set[str] | None, groups: list[int] | None
    ) -> None:
        self.file, self._columns, self._groups = File(version), columns, groups
        self._subject = version.path.rpartition("/")[0], columns, groups
        self._tail: memoryview | None = None

    async def open(self, may_guess: bool) -> None:
        """Fetches its footer and, in the same wait, perhaps the chunks."""
        size = self.file.version.size
        if size <= SMALL:
            await self.file.fetch([(0, size)])
        guess = _latest.guess(self._subject, size) if may_guess and _latest.is_typical else []
        await together([self._fetch_tail(), self.file.fetch(guess)])

    async def _fetch_tail(self) -> None:
        self._tail = await fetch_tail(self.file)

    @cached_property
    def footer(self) -> Any:
        """None if it can't be read. Arrow will then say why."""
        try:
            return self._tail and pq.read_metadata(pa.BufferReader(self._tail))
        except (OSError, pa.ArrowException):
            return None
        finally:
            self._tail = None

    async def fetch(self, is_open: bool, may_guess: bool) -> None:
        global _latest
        size = self.file.version.size
        if size <= SMALL or not (is_open or self._columns is not None or self._groups is not None):
            return await self.file.fetch([(0, size)])
        if not is_open:
            await self.open(may_guess)
        if self.footer is not None:
            spans, guess = self._spans(), _latest.guess(self._subject, size)
            is_typical = self._subject != _latest.subject or _joined(spans + guess) == guess
            _latest = _Layout(self._subject, size, spans, is_typical)
            await self.file.fetch(spans)

    def _spans(self) -> list[Span]:
        """The columns of pandas's index are among them, as Arrow adds those."""
        footer, spans = self.footer, []
        places, every = list(range(footer.num_columns)), range(footer.num_row_groups)
        if self._columns is not None:
            schema, notes = footer.schema, (footer.metadata or {}).get(b"pandas", b"{}")
            levels = json.loads(notes).get("index_columns", ())
            names = {*self._columns, *(each for each in levels if isinstance(each, str))}
            places = [at for at in places if _is_among(schema.column(at).path, names)]
        groups = every if self._groups is None else {*self._groups} & {*every}
        for group in map(footer.row_group, groups):
            for chunk in map(group.column, places):
                start = chunk.data_page_offset
                if chunk.has_dictionary_page and 0 < chunk.dictionary_page_offset < start:
                    start = chunk.dictionary_page_offset
                spans.append((start, start + chunk.total_compressed_size))
        return _joined(spans)


async def fetch_tail(file: File) -> memoryview | None:
    """The end of the file, from its footer on. None if it has none."""
    size = file.version.size
    await file.fetch([(max(size - TAIL, 0), size)])
    if size < 8 or (end := file.held(size - 8, size))[4:] != _MAGIC:
        return None
    if (start := size - 8 - int.from_bytes(end[:4], "little")) < 0:
        return None
    await file.fetch([(start, size)])
    return file.held(start, size)


def _is_among(path: str, names: set[str]) -> bool:
    """A nested column's path has dots, and so may a name."""
    while path and path not in names:
        path = path.rpartition(".")[0]
    return bool(path)


def _length(spans: list[Span]) -> int:
    return sum(end - start for start, end in spans)


def _joined(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1] + HOLE:
            start, end = joined[-1][0], max(end, joined.pop()[1])
        joined.append((start, end))
    return joined
