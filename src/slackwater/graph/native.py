"""Calls system/native/graph. In Python its loops kept a cluster idle: see journal/tiles.md."""

from __future__ import annotations

import ctypes
import functools
from typing import Any

import numpy as np

from slackwater.system import build


@functools.cache
def _library() -> ctypes.PyDLL:
    return ctypes.PyDLL(str(build.library("graph")))


def call(name: str, *arguments: Any) -> int:
    """Passes integers as they are, arrays as addresses, and anything else as an object."""
    return int(getattr(_library(), name)(*map(_converted, arguments)))


def _converted(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        assert value.flags.c_contiguous and value.dtype in (np.int32, np.bool_, np.uint8)
        return ctypes.c_void_p(value.ctypes.data)
    return value if type(value) is int else ctypes.py_object(value)
