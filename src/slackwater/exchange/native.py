"""Calls system/native/exchange, to spare each piece Python: see journal/moving-bytes.md."""

from __future__ import annotations

import ctypes
import functools
from typing import Any

import numpy as np

from slackwater.system import build
from slackwater.system.portable import IS_LINUX


@functools.cache
def _function(name: str) -> Any:
    function = getattr(ctypes.CDLL(str(build.library("exchange"))), name)
    function.restype = ctypes.c_int64
    return function


def _plain(name: str) -> Any:
    from slackwater.exchange.plain import LOOPS

    return LOOPS[name]


def call(name: str, *arguments: Any) -> int:
    """Passes integers as they are, and each array as the address of its first item."""
    if not IS_LINUX:
        return _plain(name)(*arguments) or 0
    words = (each.ctypes.data if isinstance(each, np.ndarray) else int(each) for each in arguments)
    return int(_function(name)(*map(ctypes.c_int64, words)))
