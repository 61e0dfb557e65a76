"""Sends the large reads and writes of Dask's own steps over many connections, in a task process.

A user's own call of s3fs makes the requests that it would make anywhere.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from slackwater.objects import is_plain_s3
from slackwater.system import sources

being_piped: list[str] = []  # paths
is_dasks_read: Callable[[], bool] = bool  # set by task/readers.py


def install(s3fs: Any) -> None:
    """Changes `s3fs.core`. Zarr reads and writes whole objects, and all others use files."""
    system, file = s3fs.S3FileSystem, s3fs.S3File
    cat, pipe, fetch = system._cat_file, system._pipe_file, file._fetch_range

    @functools.wraps(cat)
    async def cat_file(fs: Any, path: str, *args: Any, **kwargs: Any) -> Any:
        from slackwater.objects import ranges

        has_options = args or any(each is not None for each in kwargs.values())
        if has_options or not (is_plain_s3(fs) and is_dasks_read()):
            return await cat(fs, path, *args, **kwargs)
        return await ranges.read_whole(fs, path)

    @functools.wraps(pipe)
    async def pipe_file(fs: Any, path: str, data: Any, *args: Any, **kwargs: Any) -> Any:
        from slackwater.objects import uploads

        being_piped.append(path)
        try:
            if sources.is_signing and uploads.suits(fs) and not (args or kwargs):
                size = max(uploads.PART, len(data) // uploads.PARTS_A_SIZE)
                with suppress(FileNotFoundError):  # as when its commit's answer was lost
                    return await pipe(fs, path, data, chunksize=size)
            return await pipe(fs, path, data, *args, **kwargs)
        finally:
            being_piped.remove(path)

    @functools.wraps(fetch)
    def fetch_range(file: Any, start: int, end: int) -> Any:
        import fsspec.asyn

        from slackwater.objects import ranges

        fs = file.fs
        is_large = min(end, file.size) - start > 2 * ranges.PIECE
        if not (is_large and is_plain_s3(fs) and file.req_kw == fs.req_kw and is_dasks_read()):
            return fetch(file, start, end)
        version = ranges.Version(fs, file.path, file.size, file.details.get("ETag", ""))
        return fsspec.asyn.sync(fs.loop, version.read, start, end)

    system._cat_file, system._pipe_file, file._fetch_range = cat_file, pipe_file, fetch_range
