"""Parquet files as a source of batches, and as a sink."""

from __future__ import annotations

import copy
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from dask.core import flatten
from dask.dataframe.dispatch import concat
from dask.dataframe.io.parquet import arrow
from fsspec.implementations.local import LocalFileSystem

from slackwater.config.limits import MIB
from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.buckets import by_groups
from slackwater.dask_compat.batches.partitions import AgainError, File, Handed, Spooled
from slackwater.dask_compat.batches.pipeline import taken
from slackwater.dask_compat.reading.parquet import LISTED, open_each, read_each
from slackwater.exchange import sharing
from slackwater.exchange.chunks import rechunk
from slackwater.exchange.slices import CannotSliceError

PEAK = 2  # times its frame, for a file to be read whole
MOST_GROWTH, MOST_REMOTE_GROWTH = 1_000, 20  # of a file as it is read
LONGEST_STATISTIC = 4_096  # bytes: writers leave out longer ones
SAMPLED_GROUPS = 8
GROUP_ROWS = 1024 * 1024  # pyarrow's default


def read_parquet(reader: Any, parts: list[Any], column: Any, are_joined: bool) -> Any:
    """`reader` is Dask's function for each part. With a `column`, a series."""
    source = _Parquet(column, reader, parts, are_joined)
    if all(type(each) is dict for each in parts) and _most_bytes(reader.fs, parts) > sizes.room():
        opened = open_each(reader, parts)
        footers = [each.footer for each in opened] if opened else [None] * len(parts)
        pairs = zip((each["piece"] for each in parts), footers, strict=True)
        found = [_measured(reader, piece[0], piece[1], footer) for piece, footer in pairs]
        rows, size = map(sum, zip(*found, strict=True))
        if PEAK * size > sizes.room():
            source.row_bytes, source.has_unspaced_levels = size // rows + 1, len(parts) == 1
            source.tags = {e.file.version.path: e.file.version.tag for e in opened or ()}
            return source
        source.opened = opened
    return Handed(source.whole())


def _most_bytes(fs: Any, parts: list[Any]) -> int:
    """That it could take to read them, as far as that is worth a look at their footers."""
    if isinstance(fs, LocalFileSystem):
        return MOST_GROWTH * sum(int(fs.size(each["piece"][0])) for each in parts)
    return MOST_REMOTE_GROWTH * sum(int(each[LISTED][0]) for each in parts if LISTED in each)


def _groups_of(footer: Any, chosen: Any) -> list[int]:
    chosen = list(chosen) if isinstance(chosen, list | tuple) else [chosen]
    return list(range(footer.num_row_groups)) if chosen == [None] else chosen


def _measured(reader: Any, path: str, chosen: Any, footer: Any = None) -> tuple[int, int]:
    """Its rows, and about how many bytes they take. Text is far shorter in a dictionary."""
    if footer is None:
        with reader.fs.open(path, "rb") as file:
            footer = pq.read_metadata(file)
    names = {*reader.columns, *(reader.index or ())}
    groups = list(map(footer.row_group, _groups_of(footer, chosen)))
    columns = (footer.schema.column(at).path for at in range(footer.num_columns))
    places = [at for at, e in enumerate(columns) if e in names or e.partition(".")[0] in names]
    sampled, size = groups[:: len(groups) // SAMPLED_GROUPS + 1], 0
    for chunk in (group.column(at) for group in sampled for at in places):
        width = 8
        if chunk.physical_type == "BYTE_ARRAY" and chunk.has_dictionary_page:
            if (found := chunk.statistics) is not None and found.has_min_max:
                width += (len(found.min_raw) + len(found.max_raw)) // 2
            elif found is not None and found.num_values:
                width += LONGEST_STATISTIC
        size += max(chunk.total_uncompressed_size, width * chunk.num_values)
    rows = sum(each.num_rows for each in groups)
    return rows, size * rows // max(sum(each.num_rows for each in sampled), 1)


@dataclass
class _Parquet(File):
    """Each batch is converted after the *witnesses*: rows that give it the types of the whole.

    One null makes all of a column's integers floats, and categories are those of every row group.
    """

    reader: Any
    parts: list[Any]
    are_joined: bool  # by Dask's `concat`, even if there is only one
    row_bytes: int = 0
    opened: Any = None  # what `open_each` gave
    witnesses: Any = None
    with_nulls: set[str] = field(default_factory=set)

    def frame(self) -> Any:
        parts = read_each(self.reader, self.parts, self.opened)
        return concat(parts) if self.are_joined else parts[0]

    def frames(self) -> Iterator[Any]:
        for part in self.parts:
            if len(self.parts) > 1:  # unlike files are left to the check of all batches' types
                self.witnesses, self.with_nulls = None, set()
            for frame in self._frames(part):
                if len(self.parts) > 1:
                    groups = sharing.groups_of(frame)
                    if groups != (joined := sharing.concatenated(groups, frame.dtypes)):
                        frame = sharing.regrouped(frame, joined)
                yield frame

    def _converted(self, part: Any, read_table: Any) -> Any:
        """Dask's own function does the rest, with the table that this gives."""
        reader = copy.copy(self.reader)
        reader.engine, reader.common_kwargs = _Given, reader.common_kwargs | {"given": read_table}
        return reader(part)

    def _frames(self, part: Any) -> Iterator[Any]:
        found: list[Any] = []

        def begin(path: str, fs: Any, groups: Any, *args: Any, **options: Any) -> Any:
            fs.invalidate_cache(path)  # this process may have listed an earlier version
            empty = self.reader.engine._read_table(path, fs, [], *args, **options)
            _check(empty.schema, options)
            filters, folders, keys = args[2:]
            is_scanned = arrow._need_filtering(filters, keys) or (folders and keys is None)
            if (is_scanned or len(self.parts) > 1) and self._has_arrows_floats(empty):
                raise CannotSliceError
            keys = dict(keys or (_keys_of(path, fs) if folders else ()))
            filters = filters if is_scanned else None
            found.append(self._tables(empty.schema, path, fs, groups, filters, folders, keys))
            found.append(self._labels(empty.schema, path, groups, is_scanned))
            return empty

        if (empty := self._converted(part, begin)).attrs:
            raise CannotSliceError
        has_given = is_spoilt = False
        tables, labels = found
        for table in tables:
            is_spoilt |= self._add_witnesses(table) and has_given
            if is_spoilt and len(self.parts) > 1:
                raise CannotSliceError
            if not is_spoilt:
                has_given, count = True, len(self.witnesses or ())
                if count and self._finds_categories(table.schema):
                    raise CannotSliceError
                both = pa.concat_tables([self.witnesses, table]) if count else table
                frame = self._converted(part, lambda *_, both=both, **__: both).iloc[count:]
                if labels is not None:
                    frame.index, labels = labels[: len(frame)], labels[len(frame) :]
                yield frame
        if is_spoilt:
            raise AgainError
        if not has_given:
            if len(self.parts) > 1 or any(each.name == "category" for each in empty.dtypes):
                raise CannotSliceError
            yield empty

    def _finds_categories(self, schema: Any) -> bool:
        """Those that are not stored come in the order of the rows, which witnesses would upset."""
        names = self.reader.common_kwargs.get("categories") or ()
        return any(e.name in names and not pa.types.is_dictionary(e.type) for e in schema)

    def _labels(self, schema: Any, path: str, groups: Any, is_scanned: bool) -> Any:
        """None if they are stored. A range in the footer counts if it is as long as the table."""
        levels = (schema.pandas_metadata or {}).get("index_columns", [])
        if self.reader.index and any(
            each in schema.names for each in (*levels, *self.reader.index)
        ):
            return None
        if not (self.reader.index and levels) or type(noted := levels[0]) is not dict:
            return pd.RangeIndex(sys.maxsize)
        labels = pd.RangeIndex(noted["start"], noted["stop"], noted["step"])
        if (labels.start, labels.step) == (0, 1):
            return pd.RangeIndex(sys.maxsize)
        if is_scanned:
            raise CannotSliceError
        is_used = _measured(self.reader, path, groups)[0] == len(labels)
        return labels if is_used else pd.RangeIndex(sys.maxsize)

    @property
    def _stays_in_arrow(self) -> bool:
        return bool(self.reader.common_kwargs.get("dtype_backend") == "pyarrow")

    def _has_arrows_floats(self, table: Any) -> bool:
        """Those are added chunk by chunk, so the whole's would have to be known."""
        return self._stays_in_arrow and any(map(pa.types.is_floating, table.schema.types))

    def _tables(
        self, like: Any, path: str, fs: Any, groups: Any, filters: Any, folders: Any, keys: Any
    ) -> Iterator[Any]:
        """Those with rows. `keys` has the values of the columns that name the file's `folders`."""
        tested = [each[0] for each in flatten(filters or [], container=list)]
        names = list(dict.fromkeys([*like.names, *tested]))
        rows = max(sizes.batch_bytes() // (PEAK * self.row_bytes), 1)
        is_local = isinstance(fs, LocalFileSystem)  # or each column has a request for each buffer
        buffer = MIB // 4 if is_local else min(2 * sizes.batch_bytes() // len(names) + 1, 4 * MIB)
        with fs.open(path, "rb", cache_type="none") as opened:
            self.check_version(opened)
            file = pq.ParquetFile(opened, buffer_size=buffer, pre_buffer=False)
            stored = [each for each in names if each in file.schema_arrow.names]
            if not stored or not {*names} <= {*stored, *(each.name for each in folders or ())}:
                raise CannotSliceError
            for batch in file.iter_batches(rows, _groups_of(file.metadata, groups), stored, False):
                table = pa.Table.from_batches([batch])
                for each in (each for each in folders or () if each.name not in stored):
                    column = _of_folder(each, keys.get(each.name), like, len(table))
                    table = table.append_column(each.name, column)
                if filters:
                    table = table.filter(arrow._filters_to_expression(filters))
                if (table := table.select(like.names)).schema.types != like.types:
                    raise CannotSliceError
                if filters and self._has_new_categories(table, stored):
                    raise CannotSliceError  # those of rows that are dropped may count, or not
                if len(table):
                    yield pa.Table.from_arrays(table.columns, schema=like)

    def _has_new_categories(self, table: Any, names: list[str]) -> bool:
        return self.witnesses is not None and any(
            not chunk.dictionary.equals(self.witnesses[name].chunk(0).dictionary)
            for name in names
            if name in table.schema.names and pa.types.is_dictionary(table[name].type)
            for chunk in table[name].chunks
        )

    def _add_witnesses(self, table: Any) -> bool:
        """Returns whether the table has widened a type."""
        rows, before = [], self._widths()
        for name, column in zip(table.schema.names, table.columns, strict=True):
            if pa.types.is_dictionary(column.type):
                if self.witnesses is None or self._has_new_categories(table, [name]):
                    rows += np.cumsum([0, *map(len, column.chunks)])[:-1].tolist()
            elif pa.types.is_nested(column.type):
                if not self._stays_in_arrow and any(map(_has_widened_items, column.chunks)):
                    raise CannotSliceError
            elif _is_widened(column) and name not in self.with_nulls:
                self.with_nulls.add(name)
                rows.append(pc.index(column.is_null(), True).as_py())
        if rows:
            earlier = [] if self.witnesses is None else [self.witnesses]
            joined = pa.concat_tables([*earlier, *(table.slice(at, 1) for at in sorted({*rows}))])
            # These are copies, as `take` would make, but that refuses Arrow's views of text.
            columns = [pa.concat_arrays(each.chunks) for each in joined.unify_dictionaries()]
            self.witnesses = pa.Table.from_arrays(columns, schema=joined.schema)
        return self._widths() != before

    def _widths(self) -> list[int]:
        columns = () if self.witnesses is None else self.witnesses.columns
        coded = (each.chunk(0) for each in columns if pa.types.is_dictionary(each.type))
        return [len(self.with_nulls), *(len(each.dictionary) for each in coded)]


class _Given(arrow.ArrowDatasetEngine):
    @classmethod
    def _read_table(cls, *args: Any, **options: Any) -> Any:
        return options.pop("given")(*args, **options)


def _check(schema: Any, options: dict[str, Any]) -> None:
    """A range that the footer describes is made only for all of a file's rows."""
    ranges = (schema.pandas_metadata or {}).get("index_columns", ())
    partitioning = options.get("dataset", {}).get("partitioning")
    if any(type(each) is dict and each.get("name") is not None for each in ranges):
        raise CannotSliceError
    has_options = any(options.get("read", {}).values()) or options.get("arrow_to_pandas")
    if has_options or partitioning not in (None, "hive"):
        raise CannotSliceError


def _keys_of(path: str, fs: Any) -> Any:
    found = ds.dataset(path, filesystem=arrow._wrapped_fs(fs), partitioning="hive")
    return ds.get_partition_keys(next(found.get_fragments()).partition_expression)


def _of_folder(partition: Any, key: Any, like: Any, rows: int) -> Any:
    kind = like.field(partition.name).type if partition.name in like.names else None
    if key is None or not len(partition.keys):
        raise CannotSliceError
    if kind is None or not pa.types.is_dictionary(kind):
        return pa.repeat(pa.scalar(key, kind), rows)
    codes = np.full(rows, partition.keys.get_loc(key), np.int32)
    return pa.DictionaryArray.from_arrays(codes, pa.array(partition.keys))


def _is_widened(values: Any) -> bool:
    kind = values.type
    return bool(values.null_count and (pa.types.is_integer(kind) or pa.types.is_boolean(kind)))


def _has_widened_items(values: Any) -> bool:
    """Inside objects, where no dtype shows it."""
    if not pa.types.is_nested(values.type):
        return _is_widened(values) or pa.types.is_dictionary(values.type)
    items = values.flatten() if pa.types.is_struct(values.type) else [values.values]
    return any(map(_has_widened_items, items))


class Engine(arrow.ArrowDatasetEngine):
    """Writes a `Spooled` partition a row group at a time, and any other as Dask does."""

    @classmethod
    def write_partition(  # type: ignore[override]
        cls,
        df: Any,
        path: str,
        fs: Any,
        filename: str,
        partition_on: Any,
        return_metadata: bool,
        **options: Any,
    ) -> Any:
        write: Any = super().write_partition
        if type(df := taken(df)) is not Spooled:
            return write(df, path, fs, filename, partition_on, return_metadata, **options)
        write = partial(write, path=path, fs=fs, filename=filename, partition_on=partition_on)
        write = partial(write, return_metadata=return_metadata, **options)
        if options.get("schema") is None or not df.is_on_disk:
            return write(rechunk(df.whole(), df.seams))
        if partition_on:
            return _write_folders(write, df, partition_on)
        schema, levels, is_head, notes, _ = (
            options.pop(name, None)
            for name in ("schema", "index_cols", "head", "custom_metadata", "fmd")
        )
        has_index = arrow._index_in_schema(levels, schema)
        rows = options.pop("row_group_size", None) or options.pop("chunk_size", None) or GROUP_ROWS

        def table_of(frame: Any) -> Any:
            frame = frame.set_index(levels) if has_index else frame
            table = cls._pandas_to_arrow_table(frame, preserve_index=has_index, schema=schema)
            return table.replace_schema_metadata(table.schema.metadata | (notes or {}))

        footers: list[Any] = []
        schema_written = table_of(df.sample).schema
        options = {"compression": None, "metadata_collector": footers} | options
        with (
            fs.open(fs.sep.join([path, filename]), "wb") as file,
            pq.ParquetWriter(file, schema_written, **options) as writer,
        ):
            runs = df.in_runs_of(rows)
            for start in range(0, len(df), rows):
                seams = (each - start for each in df.seams)
                writer.write_table(table_of(rechunk(next(runs), seams)), rows)
        footers[0].set_file_path(filename)
        described = {"meta": footers[0]} | ({"schema": schema_written} if is_head else {})
        return [described] if return_metadata else []


def _write_folders(write: Any, rows: Spooled, columns: list[Any]) -> Any:
    """Dask's own function writes a few of them at a time, in the order in which it would."""
    try:
        buckets = by_groups(rows, columns)
    except CannotSliceError:
        return write(rows.whole())
    first, *others = (write(frame) for frame, _ in buckets)
    for (described,) in filter(None, others):
        arrow._append_row_groups(first[0]["meta"], described["meta"])
    return first
