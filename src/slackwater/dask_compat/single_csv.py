"""Tasks that version 0.4 stored name these. They give each partition its place in one file."""

from __future__ import annotations

import copy
import io
import os
from types import SimpleNamespace
from typing import Any

_End = tuple[str, int | None]  # a path, and where the rows so far end, if it has positions


def write_csv(frame: Any, file: Any, *, depend_on: _End | None = None, **options: Any) -> _End:
    from dask.dataframe.io.csv import _write_csv

    if not _has_positions(file):
        return _write_csv(frame, file, **options), None
    if depend_on is None:
        file.fs.open(file.path, "xb" if "x" in file.mode else "ab").close()
    start = (depend_on[1] or 0) if depend_on else 0
    with _Rewriter(file.path, start) as rewriter:
        placed = copy.copy(file)
        placed.fs = SimpleNamespace(open=lambda *_, **__: rewriter)
        return _write_csv(frame, placed, **options), rewriter.end


def end_csv(last: _End) -> str:
    """Cuts off the rest of an older file that began with the same rows."""
    path, end = last
    if end is not None:
        with _Rewriter(path, end) as rewriter:
            rewriter.truncate()
    return path


def _has_positions(file: Any) -> bool:
    """An object store and a pipe have none, and a zip archive is not written in order."""
    if not getattr(file.fs, "local_file", False) or "file" not in file.fs.protocol:
        return False
    return file.compression != "zip" and (
        os.path.isfile(file.path) or not file.fs.exists(file.path)
    )


class _Rewriter(io.BufferedRandom):
    """Leaves the file alone while it has the same bytes, as later partitions may follow them."""

    def __init__(self, path: str, start: int) -> None:
        super().__init__(io.FileIO(path, "r+"))
        if self.seek(0, os.SEEK_END) < start:
            self.close()
            raise OSError(f"{path} lacks rows that were written to it: do the workers share it?")
        self.end = self.seek(start)
        self._differs = False

    def write(self, data: Any, /) -> int:
        data = bytes(data)
        if not self._differs and self.read(len(data)) != data:
            self._differs = True
            self.truncate(self.seek(self.end))
        if self._differs:
            super().write(data)
        self.end += len(data)
        return len(data)
