"""An exception's fields that are not in its `__dict__`: those of C classes, and slots.

Python's pickle leaves some out, such as a NameError's `name`. Once Dask has installed tblib's
reducer, which skips `__init__`, it leaves out nearly all, and a UnicodeDecodeError has no message.
"""

from __future__ import annotations

import copyreg
from contextlib import suppress
from types import GetSetDescriptorType, MemberDescriptorType
from typing import Any

_HOOKS = {"__new__", "__reduce__", "__reduce_ex__", "__setstate__"}


def fields_of(error: BaseException) -> dict[str, Any]:
    values = {name: getattr(error, name, None) for name in _descriptors(type(error))}
    if isinstance(error, AttributeError):
        del values["obj"]  # whatever lacked the attribute, which may be of any size
    # A C field that was never set reads as None, but setting it to None may change the message.
    slots = copyreg._slotnames(type(error))  # type: ignore[attr-defined]
    return {
        name: value
        for name, value in values.items()
        if value is not None or (name in slots and hasattr(error, name))
    }


def restore(error: BaseException, state: dict[str, Any]) -> None:
    """Sets fields and ordinary attributes, even of a frozen dataclass."""
    descriptors = _descriptors(type(error))
    for name, value in state.items():
        if name not in descriptors:
            vars(error)[name] = value
        else:
            with suppress(AttributeError, TypeError):  # only `__new__` sets it
                descriptors[name].__set__(error, value)


def reduce_exception(error: BaseException) -> Any:
    """The usual pickle and then the fields, unless the class has said how it is to be pickled."""
    kind = type(error)
    reducer = copyreg.dispatch_table.get(kind)
    own = (vars(base) for base in kind.__mro__ if base.__module__ != "builtins")
    is_own = any("__reduce__" in each or "__reduce_ex__" in each for each in own)
    if is_own or not (fields := fields_of(error)):
        return NotImplemented
    usual: Any = error.__reduce_ex__(5) if reducer is None else reducer(error)
    rebuild, arguments, state = (*usual, None)[:3]
    return rebuild, arguments, (state, fields), None, None, _set_state


def without_init(error: BaseException) -> Any:
    """Pickle would give a class's own `__init__` the arguments that it gave to its base's."""
    own = [vars(base) for base in type(error).__mro__ if base.__module__ != "builtins"]
    inits = [each["__init__"] for each in own if "__init__" in each]
    has_hooks = type(error) in copyreg.dispatch_table or any(_HOOKS & each.keys() for each in own)
    if has_hooks or not inits or isinstance(error, BaseExceptionGroup):
        return NotImplemented
    return bare, (type(error), error.args), vars(error) | fields_of(error), None, None, restore


def bare(kind: type[BaseException], args: tuple[Any, ...]) -> BaseException:
    """Stored values name this function."""
    error = kind.__new__(kind, *args)
    BaseException.__setattr__(error, "args", args)
    return error


def _set_state(error: BaseException, states: tuple[Any, dict[str, Any]]) -> None:
    usual, fields = states
    if usual is not None:
        error.__setstate__(usual)
    restore(error, fields)


def _descriptors(kind: type) -> dict[str, Any]:
    return {
        name: each
        for base in reversed(kind.__mro__)
        for name, each in vars(base).items()
        if isinstance(each, MemberDescriptorType | GetSetDescriptorType)
        and base is not BaseException
        and not name.endswith("__")
    }
