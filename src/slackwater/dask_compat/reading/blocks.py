"""Fetches a block of a text file at once, from the version that the other blocks are from.

Through s3fs's read-ahead, Dask's three reads of a block of 64 MB fetch 200.
"""

from __future__ import annotations

from functools import cache
from types import FunctionType
from typing import Any

from fsspec.core import OpenFile

from slackwater.config.limits import KIB
from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.objects import is_plain_s3

BEYOND = 128 * KIB  # a block ends with the line that its last byte is in


class ListedFile(OpenFile):  # type: ignore[misc]
    """Knows the size and ETag that its blocks were planned from. Stored tasks name it."""

    def __init__(self, fs: Any, path: str, size: int, tag: str) -> None:
        super().__init__(fs, path)
        self.listed = size, tag

    def __reduce__(self) -> tuple[Any, ...]:
        return ListedFile, (self.fs, self.path, *self.listed)


def install(core: Any) -> None:
    """Changes `dask.bytes.core`."""
    divert(core.read_bytes, _read_bytes)


def install_in_tasks(core: Any) -> None:
    divert(core.read_block_from_file, _read_block)


def _read_bytes(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if by_name(original, args, kwargs).get("blocksize", True) is None or not is_on():
        return original(*args, **kwargs)
    names = original.__globals__ | {"OpenFile": cache(_open_file)}
    return FunctionType(original.__code__, names, None, original.__defaults__)(*args, **kwargs)


def _open_file(fs: Any, path: str, compression: str | None) -> Any:
    file = OpenFile(fs, path, compression=compression)
    if file.compression or not is_plain_s3(fs):
        return file
    info = fs.info(path)
    return ListedFile(fs, path, info["size"], info.get("ETag", ""))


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
    return original(file, start, length, delimiter)  # its only block, so nothing can be mixed
