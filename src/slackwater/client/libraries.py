"""Tells new workers which libraries to import, while the client still imports them and plans.

Otherwise a worker's processes each import them in their first task, and that may be long in coming:
all of a job may wait for one lookup table. See journal/imports-ahead.md.
"""

from __future__ import annotations

import functools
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
    after_import("dask.array.core", _install_for_arrays)


def _install_for_frames(package: Any) -> None:
    divert(package._collection.FrameBase.__init__, _init_frame)


def _init_frame(original: Any, frame: Any, expr: Any) -> None:
    """That the library was imported before the client was made says little."""
    _announce("dask.dataframe")
    original(frame, expr)


def _install_for_arrays(module: Any) -> None:
    new = module.Array.__new__

    @functools.wraps(new)
    def announce_and_make(*args: Any, **kwargs: Any) -> Any:
        _announce("xarray" if "xarray" in sys.modules else "dask.array")
        return new(*args, **kwargs)

    module.Array.__new__ = staticmethod(announce_and_make)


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
