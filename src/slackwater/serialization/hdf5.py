"""An h5py file, group or dataset that is open only for reading is opened again where it loads."""

from __future__ import annotations

import importlib
import os
from typing import Any

from slackwater.system.imports import imported


def is_handle(kind: type) -> bool:
    h5py = imported("h5py")
    return h5py is not None and kind in (h5py.File, h5py.Group, h5py.Dataset)


def reduce(handle: Any) -> Any:
    """h5py refuses whatever is left to it."""
    if not (is_handle(type(handle)) and handle and handle.name):  # a closed one is false
        return NotImplemented
    file = handle.file
    if file.mode != "r" or file.driver != "sec2" or file.swmr_mode:
        return NotImplemented
    path, opened = os.path.abspath(file.filename), os.fstat(file.id.get_vfd_handle())
    if not (os.path.exists(path) and os.path.samestat(os.stat(path), opened)):
        return NotImplemented
    name = None if type(handle) is type(file) else handle.name
    return reopen, (path, name, _version(opened))


def reopen(path: str, name: str | None, version: tuple[int, int]) -> Any:
    """Stored values name this function."""
    if _version(os.stat(path)) != version:
        raise OSError(f"{path} has changed since it was opened with h5py")
    file = importlib.import_module("h5py").File(path, "r")
    return file if name is None else file[name]


def _version(status: os.stat_result) -> tuple[int, int]:
    return status.st_size, status.st_mtime_ns
