"""Notices a task's writes to an HDF5 file that set-up left open, which h5py would only cache."""

from __future__ import annotations

import contextlib
import functools
import os
import sys
from collections.abc import Callable
from typing import Any

_watched: dict[Any, tuple[Any, str]] = {}  # files that can't be written, with paths, by number


def flush_all() -> None:
    """After set-up, so that whatever a fork has to flush is a task's."""
    for file in _open_to_write():
        with contextlib.suppress(Exception):  # it is an earlier parent's
            sys.modules["h5py"].h5f.flush(file)


def watch(barred: set[str], refuse: Callable[[str], object]) -> None:
    """In a new fork. Elements are refused at once: h5py ignores a dataset's failure to close."""

    def guarded(write: Any) -> Any:
        @functools.wraps(write)
        def check_and_write(dataset: Any, *args: Any, **kwargs: Any) -> Any:
            if dataset.id.valid and (found := _watched.get(dataset.id.fileno)):
                refuse(found[1])
            return write(dataset, *args, **kwargs)

        return check_and_write

    was_watching = bool(_watched)
    for file in _open_to_write():
        with contextlib.suppress(Exception):  # its driver has no descriptor
            if (path := os.readlink(f"/proc/self/fd/{file.get_vfd_handle()}")) in barred:
                _watched[file.fileno] = file, path
    if _watched and not was_watching:
        kind = sys.modules["h5py"].Dataset
        kind.__setitem__, kind.write_direct = guarded(kind.__setitem__), guarded(kind.write_direct)


def unsaved() -> str:
    """After a task. The path of a file that it has changed in h5py's cache, or ""."""
    for file, path in _watched.values():
        try:
            if file.valid:
                sys.modules["h5py"].h5f.flush(file)
        except Exception:
            return path
    return ""


def _open_to_write() -> list[Any]:
    h5f: Any = getattr(sys.modules.get("h5py"), "h5f", None)
    files = h5f.get_obj_ids(types=h5f.OBJ_FILE) if h5f else []
    return [each for each in files if each.get_intent() & h5f.ACC_RDWR]
