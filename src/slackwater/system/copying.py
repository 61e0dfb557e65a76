"""Copies to memory that will not be read soon: see journal/copies-of-a-block.md."""

from __future__ import annotations

import ctypes
import functools
from typing import Any

from slackwater.system.build import library
from slackwater.system.pages import address_of


@functools.cache
def _stream() -> Any:
    function = ctypes.CDLL(str(library("copying"))).stream
    function.argtypes, function.restype = [ctypes.c_size_t] * 3, None
    return function


def stream(target: int, source: memoryview) -> None:
    """Without the GIL. The two must not overlap."""
    _stream()(target, address_of(source), len(source))
