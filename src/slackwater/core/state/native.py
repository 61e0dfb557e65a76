# mypy: disable-error-code="empty-body"
"""Loads the table of tasks: the scheduler's containers, which are C to save memory.

system/native/table has the records of tasks and results, two maps from keys, a heap of tasks, and
the decoder that makes records from a client's bytes. None of them makes a choice. Each is declared
in Python, where whatever has no body is C.
"""

from __future__ import annotations

import ctypes
from collections.abc import Callable
from types import FunctionType
from typing import Any, TypeVar, cast

from slackwater.system import build

F = TypeVar("F", bound=Callable[..., Any])
T = TypeVar("T", bound=type)

_define = ctypes.PyDLL(str(build.library("table"))).table_define
_define.restype = ctypes.py_object
_TABLE: dict[str, Any] = _define()


def native(declared: F) -> F:
    """The table's function of that name. Every argument is given, by position."""
    return cast(F, _TABLE[declared.__name__])


def native_type(declared: T) -> T:
    """The table's class of that name, to which the methods that it lacks are added."""
    made = _TABLE[declared.__name__]
    for name, value in vars(declared).items():
        if isinstance(value, FunctionType | property) and name not in vars(made):
            setattr(made, name, value)
    return cast(T, made)


@native
def use_huge_pages() -> None:
    """For all small objects that this process makes from now on."""
