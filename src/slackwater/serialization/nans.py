"""`numpy.nan` and `math.nan` go by name, since dicts, sets and lists find NaN only by identity."""

from __future__ import annotations

import importlib
import math
import pickle
import struct
import sys
from collections.abc import Iterable
from typing import Any

from slackwater.serialization import native
from slackwater.serialization.canonical import Call

_has_nan = native.finder(pickle.BINFLOAT + struct.pack(">d", math.nan))


def may_be_in(pickles: Iterable[Any]) -> bool:
    """What is not `bytes` is a buffer of the value's own, which pickle has handed on."""
    for each in pickles:  # noqa: SIM110 (a generator takes longer than a small value's pickle)
        if type(each) is bytes and _has_nan(each):
            return True
    return False


def module_of(value: float) -> str | None:
    if value is math.nan:
        return "math"
    return "numpy" if value is getattr(sys.modules.get("numpy"), "nan", None) else None


def of_module(name: str) -> Any:
    """Stored payloads name this function."""
    try:
        return importlib.import_module(name).nan
    except ImportError:  # a client needs no NumPy to fetch a float
        return math.nan


def by_name(value: Any) -> Any:
    """Nested tuples and lists, made ready for plain pickle."""
    if (kind := type(value)) is tuple or kind is list:
        return kind(map(by_name, value))
    return Call(of_module, (name,)) if kind is float and (name := module_of(value)) else value
