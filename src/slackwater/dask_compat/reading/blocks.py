"""Fetches a block of a text file at once, from the version that the other blocks are from.

Through s3fs's read-ahead, Dask's three reads of a block of 64 MB fetch 200.
"""

from __future__ import annotations

import io
from types import FunctionType
from typing import Any

import dask
from dask.delayed import delayed
from dask.tokenize import normalize_token
from fsspec.core import OpenFile, get_fs_token_paths

from slackwater.config.limits import KIB, MIB
from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.reading.snapshots import Snapshot, find_files
from slackwater.dask_compat.reading.versions import Opener
from slackwater.objects import is_plain_s3

BEYOND = 128 * KIB  # a block ends with the line that its last byte is in


class ListedFile(OpenFile):  # type: ignore[misc]
    """Knows the size and ETag that its blocks were planned from. Stored tasks name it."""

    def __init__(self, fs: Any, path: str, size: int, tag: str) -> None:
        super().__init__(fs, path)
        self.listed = size, tag

    def __reduce__(self) -> tuple[Any, ...]:
        return ListedFile, (self.fs, self.path, *self.listed)

    def __dask_tokenize__(self) -> Any:
        return normalize_token(OpenFile(self.fs, self.path))

    def __enter__(self) -> Any:
        """For a sample, or a block that is all of the file. s3fs would read 50 MiB ahead."""
        self.fobjects = [self.fs.open(self.path, "rb", block_size=MIB)]
        return self.fobjects[0]


def install(core: Any) -> None:
    """Changes `dask.bytes.core`."""
    divert(core.read_bytes, _read_bytes)


def install_for_json(module: Any) -> None:
    divert(module.read_json.__wrapped__, _read_json)


def install_in_tasks(core: Any) -> None:
    divert(core.read_block_from_file, _read_block)


def _read_bytes(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not is_on():
        return original(*args, **kwargs)
    is_cut = by_name(original, args, kwargs).get("blocksize", "as usual") is not None
    return _Opener(is_cut).call(original, *args, **kwargs)


def _read_json(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Dask gives each file's task the paths of all, for a column that is seldom wanted."""

    def with_less(read: Any) -> Any:
        def call(*given: Any, **named: Any) -> Any:
            *first, column, path, paths, options = given
            paths = paths if column else None
            return delayed(read)(*first, column, path, paths, options, **named)

        return call

    if not is_on() or dask.config.get("delayed_pure", False):  # then they seed a sort
        return original(*args, **kwargs)
    names = original.__globals__ | {"delayed": with_less}
    return FunctionType(original.__code__, names, None, original.__defaults__)(*args, **kwargs)


class _Opener(Opener):
    def __init__(self, is_cut: bool) -> None:
        super().__init__()
        self._is_cut = is_cut

    def find(self, url: Any, **options: Any) -> tuple[Any, str, list[str]]:
        fs, paths = find_files(
            url, lambda url: get_fs_token_paths(url, **options)[::2], Snapshot.globbed
        )
        if self._is_cut and type(fs) is not Snapshot:
            self.note(fs, paths)
        return fs, (fs.fs if type(fs) is Snapshot else fs)._fs_token, paths

    def open(self, fs: Any, path: str, compression: str | None) -> Any:
        if type(fs) is not Snapshot:
            return super().open(fs, path, compression)
        file = OpenFile(fs.fs, path, compression=compression)
        is_known = path in fs.listed and not file.compression
        return ListedFile(fs.fs, path, *fs.listed[path]) if is_known else file


def _read_block(original: Any, file: Any, start: int, length: int | None, delimiter: Any) -> Any:
    if length is None and not (start or file.compression) and is_plain_s3(file.fs):
        return file.fs.cat_file(file.path)
    if type(file) is not ListedFile or length is None:
        return original(file, start, length, delimiter)
    from fsspec.asyn import sync
    from fsspec.utils import read_block

    from slackwater.objects.files import File
    from slackwater.objects.ranges import Replaced, Version

    try:
        with File(Version(file.fs, file.path, *file.listed)) as fetched:
            sync(file.fs.loop, fetched.fetch, [(start, start + length + BEYOND)])
            return read_block(fetched, start, length, delimiter)
    except Replaced:
        if start > 1 or start + length < file.listed[0]:
            raise
    # Its only block, so nothing can be mixed. The new version has a length of its own.
    return read_block(io.BytesIO(file.fs.cat_file(file.path)), start, None, delimiter)
