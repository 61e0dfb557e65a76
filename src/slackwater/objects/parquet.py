"""Fetches the chunks of a Parquet file that a read will want."""

from __future__ import annotations

from collections.abc import Collection, Iterable
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from slackwater.config.limits import KIB, MIB
from slackwater.objects.files import File, Span

TAIL = 128 * KIB  # in which most footers fit
SMALL = MIB  # such a file comes sooner than an answer to a second request
HOLE = 8 * KIB  # Arrow reads across one of this size

_MAGIC = b"PAR1"


async def fetch_tail(file: File) -> memoryview | None:
    """The end of the file, from its footer on. None if it has none: Arrow will say so."""
    size = file.version.size
    await file.fetch([(max(size - TAIL, 0), size)])
    if size < 8 or (end := file.held(size - 8, size))[4:] != _MAGIC:
        return None
    if (start := size - 8 - int.from_bytes(end[:4], "little")) < 0:
        return None
    await file.fetch([(start, size)])
    return file.held(start, size)


async def fetch_footer(file: File) -> Any:
    """Its metadata, or None if that can't be read."""
    if (tail := await fetch_tail(file)) is None:
        return None
    try:
        return pq.read_metadata(pa.BufferReader(tail))
    except (OSError, pa.ArrowException):
        return None


async def fetch_chunks(
    file: File, footer: Any, columns: Collection[str] | None, groups: Iterable[int] | None
) -> None:
    """None stands for all. The columns of pandas's index come too, as Arrow adds them."""
    places: Any = range(footer.num_columns)
    if columns is not None:
        notes = footer.schema.to_arrow_schema().pandas_metadata or {}
        levels = [each for each in notes.get("index_columns", ()) if isinstance(each, str)]
        names = {*columns, *levels}
        places = [at for at in places if _is_among(footer.schema.column(at).path, names)]
    spans, every = [], range(footer.num_row_groups)
    for group in map(footer.row_group, every if groups is None else {*groups} & {*every}):
        for chunk in map(group.column, places):
            start = chunk.data_page_offset
            if chunk.has_dictionary_page and 0 < chunk.dictionary_page_offset < start:
                start = chunk.dictionary_page_offset
            spans.append((start, start + chunk.total_compressed_size))
    await file.fetch(_joined(spans))


def _is_among(path: str, names: set[str]) -> bool:
    """A nested column's path has dots, and so may a name."""
    while path and path not in names:
        path = path.rpartition(".")[0]
    return bool(path)


def _joined(spans: list[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1] + HOLE:
            start, end = joined[-1][0], max(end, joined.pop()[1])
        joined.append((start, end))
    return joined
