"""Stops a writer that starts again from committing other data than its lost run did.

It may have read that run's output. A signature on the file shows that for nothing, but only some
disks take one, and only some clients of S3 show it: see `system.sources`.
"""

from __future__ import annotations

from typing import Any

import xxhash
from dask.tokenize import tokenize

from slackwater.dask_compat.writing.arrays import is_zarr, location
from slackwater.protocol.base import as_checksum
from slackwater.system import sources
from slackwater.task import worker

_GZIP, _GZIP_HEADER_BYTES = b"\x1f\x8b", 8  # its last four are the time of day


def is_as_before(target: str, digest: int) -> bool:
    """Whether this is what the task first meant to put there. Waits for the scheduler's disk."""
    task = worker.guest.get() or worker.task
    return task is None or task.declare_intent(target, as_checksum(digest))


def _changed(target: str) -> RuntimeError:
    return RuntimeError(
        f"this task was lost as it replaced {target}, and now has other data for it. It may have "
        "read that again, and would update it twice. Some of the job's files are new and some are "
        "old. Write to another folder, or if the job reads none of them, annotate it `repeatable`"
    )


def before_store(block: Any, target: Any, index: Any) -> None:
    """For `dask.array.store`, which writes in place."""
    if block is None or sources.may_update_again or _signs_chunks(target):
        return
    name = f"{location(target) if is_zarr(target) else type(target).__name__}[{index}]"
    if not is_as_before(name, xxhash.xxh3_64_intdigest(tokenize(block).encode())):
        raise _changed(name)


def _signs_chunks(target: Any) -> bool:
    if not is_zarr(target):
        return False
    if type(target.store).__name__ == "LocalStore":
        return sources.can_sign(target.store.root)
    return type(getattr(target.store, "fs", None)).__module__ == "s3fs.core"


class Replacement:
    """One file that is being written. Without `was_there`, the store is asked if it has one."""

    def __init__(self, fs: Any, path: str, was_there: bool = False) -> None:
        self._fs, self._path, self._was_there = fs, path, was_there
        self._head, self._digest = b"", xxhash.xxh3_64()
        self.is_there_at_first = self._is_there  # which a store may be asked beforehand

    def add(self, data: Any) -> None:
        view, wanted = memoryview(data).cast("B"), _GZIP_HEADER_BYTES - len(self._head)
        self._head += view[:wanted]
        self._digest.update(view[wanted:])

    def before_commit(self) -> None:
        self._digest.update(self._head[:4] if self._head.startswith(_GZIP) else self._head)
        if sources.may_update_again or not (self._was_there or self.is_there_at_first()):
            return
        if not is_as_before(self._path, self._digest.intdigest()) and self._is_there():
            raise _changed(self._path)

    def _is_there(self) -> bool:
        try:
            self._fs.info(self._path)
        except (FileNotFoundError, PermissionError):  # what it may not see, it has not read
            return False
        return True
