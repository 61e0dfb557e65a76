"""The functions of system/native/objects, as built-in ones: a call by ctypes takes far longer.

A client may lack that library. Each function is then the plain one that it speeds up, or declines.
"""

from __future__ import annotations

import ctypes
from collections.abc import Callable
from typing import Any, NamedTuple

from xxhash import xxh3_64_intdigest

from slackwater.system.portable import speed_up

Hook = Callable[[Any], Any]

HAS_IDENTITY = 1  # if it has attributes, it is told from an equal object elsewhere in the value
IS_LEAF = 2  # it is not within itself, and is as quickly hashed again as looked up
IS_ITERATOR = 4  # its items are its parts


class Treatment(NamedTuple):
    """How the objects of one type are hashed."""

    parts_of: Hook
    tag: Any = None  # is hashed with the parts
    flags: int = 0


_library = speed_up("objects")
IS_PRESENT = _library is not None
_new_function = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_void_p, ctypes.py_object, ctypes.c_void_p
)(("PyCFunction_NewEx", ctypes.pythonapi))


def _absent(_: Any) -> Any:
    raise NotImplementedError("this needs Slackwater's native libraries, which are for Linux")


def _function(name: str, bound: Any = None, plain: Hook = _absent) -> Hook:
    if _library is None:
        return plain
    function: Hook = _new_function(getattr(_library, name), bound, None)
    return function


# Whether it is a few short scalars in tuples, lists and dicts, with no NaN.
needs_no_hooks: Callable[[Any], bool] = _function("needs_no_hooks", plain=lambda _: False)

hash_of_addresses = _function("hash_of_addresses")  # see addresses.c
table_of = _function("table_of")  # these two are described in `set_tables`
(_emptied := {0}).remove(0)
lay_out = _function("lay_out", _emptied)
write_records = _function("write_records", plain=lambda _: None)  # and these in `records`
shared_records = _function("shared_records")
read_records = _function("read_records", [_emptied, "__setstate__", "_fields", ()])


def finder(pattern: bytes) -> Callable[[Any], bool]:
    """Gives whether the pattern, of two bytes or more, is in some bytes."""
    return _function("finder", pattern, lambda chunk: pattern in chunk)


def unless_usual(hook: Hook, usual: dict[type, bool]) -> Hook:
    """A `reducer_override` that leaves objects of the `usual` types to pickle.

    Where a type's entry is false, that is only if the object names a module other than `__main__`.
    """
    return _function("unless_usual", (hook, usual, "__module__"), hook)


def unless_stable(hook: Hook) -> Hook:
    """A function of a set, which only lists one of integers, truth values, strings and bytes."""
    return _function("unless_stable", hook, hook)


def for_sets_and_nans(hook: Hook, met: list[Any] | None) -> Hook:
    """A `persistent_id` that gives None for anything else. It adds every object to `met`."""

    def plain(value: Any) -> Any:
        if met is not None:
            met.append(value)
        is_wanted = type(value) in (set, frozenset) or (type(value) is float and value != value)
        return hook(value) if is_wanted else None

    return _function("for_sets_and_nans", [hook, met], plain)


def digester(
    known: dict[type, Treatment], learn: Callable[[type], Treatment]
) -> Callable[[Any], tuple[int, int]]:
    """A function that gives a value's hash, and how many steps that took."""
    return _function("digester", (known, learn, xxh3_64_intdigest, "__dict__"))
