"""Reads what C would be given as a pointer: an array's first item, or an address."""

from __future__ import annotations

import ctypes
from itertools import pairwise
from typing import Any

import numpy as np

WORD = 8


def bytes_at(base: Any, start: Any, length: Any) -> Any:
    address = (base.ctypes.data if isinstance(base, np.ndarray) else base) + int(start)
    memory: Any = (ctypes.c_char * int(length)).from_address(address)
    return np.frombuffer(memory, np.uint8)


def items_at(base: Any, count: int, dtype: Any = np.int64, stride: int | None = None) -> Any:
    size = np.dtype(dtype).itemsize
    first = bytes_at(base, 0, size).view(dtype)
    return np.lib.stride_tricks.as_strided(first, (count,), (size if stride is None else stride,))


def texts_at(count: int, offsets: Any, text: Any) -> list[bytes]:
    ends = items_at(offsets, count + 1).tolist()
    whole = bytes_at(text, ends[0], ends[-1] - ends[0]).tobytes()
    return [whole[start - ends[0] : end - ends[0]] for start, end in pairwise(ends)]
