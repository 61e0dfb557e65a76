"""Has pandas do a task's arithmetic as its client's would.

numexpr gives other values and types than NumPy. pandas uses it if it is installed, until
dask.dataframe is imported, so left alone the answer would depend on what a process had run before.
"""

from __future__ import annotations

import functools
from importlib.util import find_spec
from typing import Any

from slackwater.system.imports import after_import, imported

_OPTION = "compute.use_numexpr"
_wanted = True  # as pandas starts
_pandas: Any = None  # once it has been wholly imported


@functools.cache
def _is_installed() -> bool:
    return find_spec("numexpr") is not None


def uses_numexpr() -> bool:
    if not _is_installed():
        return False
    return bool(pandas.get_option(_OPTION)) if (pandas := imported("pandas")) else _wanted


def use_numexpr(wanted: bool) -> None:
    global _wanted
    _wanted = wanted
    if _pandas is None:
        after_import("pandas", _apply)
    else:
        _apply(_pandas)


def _apply(pandas: Any) -> None:
    global _pandas
    if pandas.get_option(_OPTION) != _wanted:
        pandas.set_option(_OPTION, _wanted)
    _pandas = pandas
