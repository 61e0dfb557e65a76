"""Joins the scheduler's classes to the table of tasks, which is C: see system/native/table.

The table has the records of tasks and results, and the steps that every task takes. Each is
declared in its class, with no body. It has no other implementation, so rare cases and the
simulator take the same steps. The C reads the other records' fields by name, and calls their
methods for whatever is rare or a matter of choice: search it too before renaming one.

A worker's commonest steps are in the same library, and are declared in the same way.
"""

from __future__ import annotations

import ctypes
import dis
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


def laid_out(*numbers: str) -> Callable[[T], T]:
    """Gives each field of a class a fixed place, where the table finds it without a search.

    The fields are its slots, or else whatever its `__init__` sets. `numbers` are kept in their
    places unboxed, as the `int` of 64 bits or the `float` that each is declared to be.
    """

    def lay_out(declared: T) -> T:
        space = dict(vars(declared))
        if (fields := space.get("__slots__")) is None:
            code = dis.get_instructions(space["__init__"])
            stored = (each.argval for each in code if each.opname == "STORE_ATTR")
            fields = "__dict__", *(name for name in dict.fromkeys(stored) if name not in space)
        space = {key: value for key, value in space.items() if key not in (*fields, "__weakref__")}
        space["__slots__"] = [name for name in fields if name not in numbers]
        are_real = {name: declared.__annotations__[name] == "float" for name in numbers}
        bases = (_class_of_numbers(are_real),) if numbers else declared.__bases__
        return cast(T, type(declared.__name__, bases, space))

    return lay_out


@native
def _class_of_numbers(are_real: dict[str, bool], /) -> type: ...


@native
def use_huge_pages() -> None:
    """For all small objects that this process makes from now on."""
