"""CSV and lines of JSON as sources of batches.

pandas infers types from all of a file's values. A batch is given the whole's types only where that
is known to give the whole's values.
"""

from __future__ import annotations

import copy
import io
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import pandas as pd
from pandas.api.types import is_string_dtype, union_categoricals
from pandas.tseries.api import guess_datetime_format

from slackwater.config.limits import MIB
from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.partitions import AgainError, File, Handed, numbered
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.slices import CannotSliceError, are_alike

CSV_PEAK, JSON_PEAK = 4, 12  # times its text, for pandas to read a file whole
INFERRED_CELLS = 2**20  # pandas infers a CSV file's types from up to this many at a time
# Earlier releases put each chunk's new ones after those of the chunks before it.
SORTS_CATEGORIES = tuple(map(int, pd.__version__.split(".")[:2])) >= (3, 1)
MOST_WITNESSES = 256
_READ_BYTES = 4 * MIB


def _start_of(file: Any, most: float) -> tuple[bytes, bool]:
    """An OpenFile's bytes and True if there are no more than these. Otherwise only the first."""
    with _reopened(file, "rb") as opened:
        if not file.compression and opened.seekable():
            fits = opened.seek(0, io.SEEK_END) <= most
            opened.seek(0)
            return opened.read(-1 if fits else MIB), fits
        read = io.BytesIO()
        while read.write(opened.read(_READ_BYTES)):
            if read.tell() > most:
                return bytes(read.getbuffer()[:MIB]), False
        return read.getvalue(), True


def _reopened(file: Any, mode: str) -> Any:
    file = copy.copy(file)
    file.mode = mode
    return file


def read_csv(read: Any, text: Any, part: Any, column: Any, **options: Any) -> Any:
    """`read` is Dask's function, and `text` a block or an OpenFile. With a `column`, a series."""
    most = sizes.room() / CSV_PEAK
    start, fits = (text, len(text) <= most) if type(text) is bytes else _start_of(text, most)
    read = partial(read.func, **read.keywords, part=part, **options)
    if fits:
        return Handed(read(start) if column is None else read(start)[column])
    ends = b"\n", b"\r", (read.keywords["kwargs"].get("lineterminator") or "\n").encode()
    lines = max(1, *(start.count(each, 0, MIB) for each in ends))
    return _Csv(column, read, text, min(len(start), MIB) // lines)


@dataclass
class _Csv(File):
    read: Any
    text: Any
    line_bytes: int
    categories: dict[Any, Any] = field(default_factory=dict)  # by column, of all batches so far

    def frame(self) -> Any:
        if type(self.text) is bytes:
            return self.read(self.text)
        with _reopened(self.text, "rb") as file:
            return self.read(file.read())

    def frames(self) -> Iterator[Any]:
        """Dask's own function does the rest, with each of pandas' chunks for what it has read."""
        chunks: Any = None

        def reader(block: Any, **options: Any) -> Any:
            nonlocal chunks
            chunks = chunks or self._chunks(block.getvalue(), options)
            return next(chunks)

        is_block = type(self.text) is bytes
        yield self.read(self.text if is_block else b"", reader=reader)
        with closing(chunks):
            for chunk in chunks:
                yield self.read(b"", reader=lambda *_, chunk=chunk, **__: chunk)

    def _parsed(self, block: bytes, options: dict[str, Any], rows: int) -> Iterator[Any]:
        file: Any = io.BytesIO(block) if type(self.text) is bytes else _reopened(self.text, "rb")
        with (
            file as opened,
            self.read.keywords["reader"](opened, chunksize=rows, **options) as each,
        ):
            if type(self.text) is not bytes:
                self.check_version(file.fobjects[0])
            yield from each

    def _chunks(self, block: bytes, options: dict[str, Any]) -> Iterator[Any]:
        """If they are the very ones that pandas would join, more of their types may differ."""
        columns = len(self.read.keywords["head"].columns) - bool(self.read.keywords["colname"])
        rows = joined = 1 << max((INFERRED_CELLS // columns - 1).bit_length() - 1, 0)
        while rows > 1 and rows * self.line_bytes > 2 * sizes.batch_bytes():
            rows //= 2
        are_joined = rows == joined and options.get("low_memory", True)
        are_joined &= not {"usecols", "names", "index_col"} & self.read.keywords["kwargs"].keys()
        if not are_joined and "on_bad_lines" in options:  # a chunk's first line is never bad
            raise CannotSliceError
        options = self._with_date_formats(block, options, rows)
        seen: dict[Any, set[Any]] = {}
        has_given = is_spoilt = False
        for chunk in self._parsed(block, options, rows):
            is_wider = self._check_types(chunk, seen, are_joined)
            if is_wider and has_given and not (are_joined or SORTS_CATEGORIES):
                raise CannotSliceError
            is_spoilt |= is_wider and has_given
            if not is_spoilt:
                for name, known in self.categories.items():
                    chunk[name] = chunk[name].cat.set_categories(known.categories)
                has_given = True
                yield chunk
        if is_spoilt:
            raise AgainError
        if not has_given:
            raise CannotSliceError

    def _check_types(self, chunk: Any, seen: dict[Any, set[Any]], are_joined: bool) -> bool:
        """Before Dask casts them. Returns whether it has new categories."""
        is_wider = False
        for name, column in chunk.items():
            wanted = self.read.keywords["dtypes"].get(name)
            if isinstance(column.dtype, pd.CategoricalDtype):
                is_wider |= self._add_categories(name, column.array[:0])
                continue
            is_blank = column.dtype == float and is_string_dtype(wanted) and column.isna().all()
            (types := seen.setdefault(name, set())).add(str(wanted if is_blank else column.dtype))
            if len(types) > 1 and not (are_joined and types == {"int64", str(wanted), "float64"}):
                raise CannotSliceError
        return is_wider

    def _add_categories(self, name: Any, empty: Any) -> bool:
        """Categories that the user gave are the same in every chunk, and keep their order."""
        known = self.categories.setdefault(name, empty)
        if same_dtype(known.dtype, empty.dtype):
            return False
        try:
            self.categories[name] = union_categoricals([known, empty], SORTS_CATEGORIES)
        except TypeError:
            raise CannotSliceError from None
        return len(self.categories[name].categories) > len(known.categories)

    def _with_date_formats(self, block: bytes, options: dict[str, Any], rows: int) -> Any:
        """pandas would take each chunk's from its first date, and not from the file's."""
        if not (names := options.get("parse_dates")) or isinstance(options.get("date_format"), str):
            return options
        if options.get("date_format") or type(names) is not list:
            raise CannotSliceError
        first = next(self._parsed(block, options | {"parse_dates": None, "dtype": str}, rows))
        formats = {}
        for name in names:
            is_column = type(name) is str and name in first
            dates = first[name].dropna().head(1).tolist() if is_column else []
            is_day_first = options.get("dayfirst", False)
            formats[name] = dates and guess_datetime_format(dates[0], is_day_first)
        if not all(formats.values()):
            raise CannotSliceError
        return options | {"date_format": formats}

    def batches(self) -> Iterator[Any]:
        for batch in super().batches():
            if not isinstance(batch.index, pd.RangeIndex):  # rows with more fields than names
                raise CannotSliceError
            yield batch


def read_json(check: Callable[[Any], Any], file: Any, *options: Any) -> Any:
    """As Dask's `read_json_file`, whose result is given to `check`."""
    start, fits = _start_of(file, sizes.room() / JSON_PEAK)
    source = _Json(None, check, file, options)
    if not fits:
        return source
    text = io.TextIOWrapper(io.BytesIO(start), file.encoding, file.errors, file.newline)
    del start
    return Handed(check(source.parsed(text)))


def json_meta(file: Any, *options: Any) -> Any:
    """An empty frame with the whole file's types."""
    from dask.dataframe.dispatch import make_meta

    source = read_json(make_meta, file, *options)
    if type(source) is Handed:
        return source.take()
    try:
        while True:
            try:
                return make_meta([each.iloc[:1].copy() for each in source.frames()][-1])
            except AgainError:
                continue
    except CannotSliceError:
        return source.frame()


@dataclass
class _Json(File):
    """Each batch is read after the *witnesses*: lines that give it the types of the whole."""

    check: Callable[[Any], Any]
    file: Any
    options: tuple[Any, ...]
    witnesses: list[str] = field(default_factory=list)

    def parsed(self, file: Any) -> Any:
        from dask.dataframe.io.json import read_json_file

        return read_json_file(file, *self.options)

    def frame(self) -> Any:
        return self.check(self.parsed(copy.copy(self.file)))

    def frames(self) -> Iterator[Any]:
        return numbered(self._frames())

    def _frames(self) -> Iterator[Any]:
        has_given = is_spoilt = False
        with (named := copy.copy(self.file)) as file:
            self.check_version(named.fobjects[0])
            while lines := file.readlines(max(sizes.batch_bytes() // 4, 1)):
                if not (lines := [each for each in lines if not each.isspace()]):
                    continue
                self.witnesses = self.witnesses or [lines[0]]
                while (frame := self._after_witnesses(lines)) is None:
                    self._add_witness(lines)
                    is_spoilt |= has_given
                if not is_spoilt:
                    has_given = True
                    yield frame
        if is_spoilt:
            raise AgainError
        if not has_given:
            raise CannotSliceError
        self.check(self._of_lines([]))

    def _of_lines(self, lines: list[str]) -> Any:
        text = "\n".join([*self.witnesses, "".join(lines)])
        return self.parsed(io.TextIOWrapper(io.BytesIO(text.encode()), "utf-8", newline=""))

    def _after_witnesses(self, lines: list[str]) -> Any:
        """None if these lines change how those are read, or have a column's first time."""
        alone, frame = self._of_lines([]), self._of_lines(lines)
        if not (are_alike(alone, frame) and frame.iloc[: len(alone)].equals(alone)):
            return None
        times = (
            name for name, each in alone.items() if each.dtype.kind == "M" and not each.count()
        )
        return None if any(frame[name].count() for name in times) else frame.iloc[len(alone) :]

    def _add_witness(self, lines: list[str]) -> None:
        while half := len(lines) // 2:
            lines = lines[:half] if self._after_witnesses(lines[:half]) is None else lines[half:]
        if len(self.witnesses) > MOST_WITNESSES or self._after_witnesses(lines) is not None:
            raise CannotSliceError
        self.witnesses += lines
