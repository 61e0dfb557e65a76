"""Notes the older files that a run has read, as its own files were made from them.

If one has since gone or changed, a second run could not write the same again, and what the first
wrote may be all that is left of it. The files that it wrote are noted too: one that another has
changed would stop a second run, perhaps half way through the rest.
"""

from __future__ import annotations

import errno
import os
import sys
import zlib
from collections.abc import Collection, Iterable

from msgspec import msgpack

MOST_NOTED = 1024
_INSTALLED = "/etc/", "/usr/share/", f"{sys.prefix}/lib/", f"{sys.base_prefix}/lib/"
_MARK = "user.slackwater"  # on what a second run has written: see fence.c
_Note = tuple[bytes, int, int]  # a path, with its size and time. The size is -1 if it was used up


def noted(
    paths: Iterable[str], replaced: set[str], devices: Collection[int], written: list[bytes]
) -> bytes:
    """Only those on the `devices` that it wrote to, as others may differ on another machine."""
    notes: list[_Note] = []
    for path in replaced.union(paths):
        if path.startswith(_INSTALLED) or path.endswith(" (deleted)"):  # as a `memfd` is called
            continue
        status = None if path in replaced else _status(path)
        if status is None or not status.st_size:  # an empty file is not listed as read
            notes.append((os.fsencode(path), -1, 0))
        elif status.st_dev in devices:
            notes.append((os.fsencode(path), status.st_size, status.st_mtime_ns))
    notes.sort(key=lambda note: (note[1] >= 0, -note[2], note[0]))  # the likeliest to change first
    both = notes[:MOST_NOTED], written[:MOST_NOTED]
    return zlib.compress(msgpack.encode(both)) if any(both) else b""


def _decoded(notes: bytes) -> tuple[list[_Note], list[bytes]]:
    return msgpack.decode(zlib.decompress(notes), type=tuple[list[_Note], list[bytes]])


def have_changed(notes: bytes) -> bool:
    return any(map(_has_changed, _decoded(notes)[0]))


def filled(notes: bytes) -> list[str]:
    """Those that it wrote, and that hold something now."""
    return [
        os.fsdecode(path) for path in _decoded(notes)[1] if (it := _status(path)) and it.st_size
    ]


def _has_changed(note: _Note) -> bool:
    path, size, time = note
    if (status := _status(path)) is None or status.st_size != size:
        return True
    # A family takes off a nanosecond as it reads: see heirs.c.
    return status.st_mtime_ns not in (time, time - 1) and not _may_be_remade(path)


def _may_be_remade(path: bytes) -> bool:
    """By the second run of the task that made it."""
    try:
        os.getxattr(path, _MARK)
    except OSError as error:
        return error.errno == errno.ENOTSUP
    return True


def _status(path: str | bytes) -> os.stat_result | None:
    try:
        return os.stat(path)
    except OSError:
        return None
