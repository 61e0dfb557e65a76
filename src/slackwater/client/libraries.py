"""Tells new workers which libraries to import, while the client still imports them and plans.

Otherwise a worker's processes each import them in their first task, and that may be long in coming:
all of a job may wait for one lookup table. See journal/imports-ahead.md.
"""

from __future__ import annotations

import sys
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary

from slackwater.client import defaults
from slackwater.dask_compat.diverting import divert
from slackwater.system.imports import after_import
from slackwater.task import worker

# With the shared libraries that each imports in turn.
_COLLECTIONS = {
    "dask.array": ("numpy", "dask.array"),
    "dask.dataframe": ("numpy", "pandas", "pyarrow", "dask.array", "dask.dataframe"),
    "xarray": ("numpy", "pandas", "dask.array", "xarray"),
}
_STORAGE = "s3fs", "zarr"  # which are announced only with a collection, or after one

_announced: WeakKeyDictionary[Any, set[str]] = WeakKeyDictionary()  # by client


def install() -> None:
    sys.meta_path.insert(0, _Finder)
    after_import("dask.dataframe.dask_expr", _install_for_frames)


def _install_for_frames(package: Any) -> None:
    divert(package._collection.FrameBase.__init__, _init_frame)


def _init_frame(original: Any, frame: Any, expr: Any) -> None:
    """That the library was imported before the client was made says little."""
    _announce("dask.dataframe")
    original(frame, expr)


class _Finder:
    """Finds nothing, but hears of an import as it begins."""

    @staticmethod
    def find_spec(name: str, *_: object, **__: object) -> None:
        if name in _COLLECTIONS or name in _STORAGE:
            _announce(name)


def _announce(name: str) -> None:
    if worker.task is not None or (client := defaults.current()) is None:
        return
    known = _announced.setdefault(client, set())
    if name in known or (name in _STORAGE and not known):
        return
    modules = [*_COLLECTIONS.get(name, [name]), *filter(sys.modules.__contains__, _STORAGE)]
    known.update(modules)
    with suppress(Exception):  # its next call will say what is wrong with the client
        client.session.pose("expect", {"modules": modules})
