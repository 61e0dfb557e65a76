"""Joins the scheduler's classes to the table of tasks, which is C: see system/native/table.

The table has the records of tasks and results, and the steps that every task takes. Each is
declared in its class, with no body. It has no other implementation, so rare cases and the
simulator take the same steps. The C reads the other records' fields by name, and calls their
methods for whatever is rare or a matter of choice: search it too before renaming one.
"""

from __future__ import annotations

import ctypes
from collections.abc import Callable
from types import FunctionType, MethodDescriptorType
from typing import Any, TypeVar, cast

from slackwater.system import build

F = TypeVar("F", bound=Callable[..., Any])
T = TypeVar("T", bound=type)

_types: dict[str, type] = {}
_functions: dict[str, Any] = {}
_methods: dict[str, Any] = {}
_define = ctypes.PyDLL(str(build.library("table"))).table_define
_define.argtypes, _define.restype = [ctypes.py_object] * 3, ctypes.py_object
_define(_types, _functions, _methods)


def native(declared: F) -> F:
    """Its body is NATIVE(name) or NATIVE(Class_name). Every argument is given, by position."""
    name = declared.__qualname__
    return cast(F, _methods[name.replace(".", "_")] if "." in name else _functions[name])


def native_type(declared: T) -> T:
    """Its fields, and any methods that the C has, are the table's. The rest are added to those."""
    made = _types[declared.__name__]
    for name, value in vars(declared).items():
        is_code = isinstance(value, FunctionType | MethodDescriptorType | property)
        if is_code and name not in vars(made):
            setattr(made, name, value)
    return cast(T, made)
