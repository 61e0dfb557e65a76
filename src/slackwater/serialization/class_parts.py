"""The parts of a class that goes by value, each of which may change by itself.

They are its data attributes, the globals that its methods name, and the methods themselves.
"""

from __future__ import annotations

import enum
import gc
from collections.abc import Mapping
from types import FunctionType
from typing import Any, NamedTuple

from slackwater.serialization import contents, protocols
from slackwater.serialization.tables import SCALARS

METHODS = ""  # their name as a part. A global's is "module name", and an attribute's is its own.
_PYTHONS_OWN = "__module__", "__doc__", "__qualname__", "__firstlineno__", "__slots__"
# How the names begin of what Python and libraries note about a class, some of it as it is used.
_NOTES = "__hash__", "__annotat", "__slotnames__", "__dataclass_", "__pydantic_", "__private_attr"
MEMBERS_OWN = "_name_", "_value_", "_sort_order_"
_NOT_ADDED = *MEMBERS_OWN, "__objclass__", "_inverted_"


class Member(NamedTuple):
    """Of an Enum. Anywhere but in its own class, it stands only for its name."""

    itself: Any
    attributes: dict[str, Any]  # those that the script has given it


class Parts:
    """As they are now, given the class's `attributes`."""

    def __init__(self, kind: type, attributes: Mapping[str, Any]) -> None:
        self.values = {n: each for n, each in attributes.items() if is_data(kind, n, each)}
        self.members = members_of(kind)
        self._namespaces: dict[str, list[dict[str, Any]]] = {}
        code: list[Any] = []
        met: set[int] = set()
        methods = sorted(methods_of(protocols.own_of(kind, attributes)).items())
        stack = [function for _, each in methods for function in contents.functions_of(each)]
        while stack:
            if type(each := stack.pop()) is not FunctionType or contents.has_name(each):
                code.append(each)
            elif id(each) not in met:
                met.add(id(each))
                code.append(each.__code__)
                stack += gc.get_referents(*each.__closure__ or ())
                stack += each.__defaults__, each.__kwdefaults__, *vars(each).values()
                stack += self._add_globals(each)
        self.values[METHODS] = code

    def _add_globals(self, function: FunctionType) -> list[Any]:
        """Gives those that are code."""
        namespace, code = function.__globals__, []
        for name in contents.names_in(function):
            if type(value := namespace[name]) is FunctionType or contents.has_name(value):
                code.append(value)
            else:
                part = f"{namespace.get('__name__')} {name}"
                self.values.setdefault(part, value)
                self._namespaces.setdefault(part, []).append(namespace)
        return code

    def set_global(self, part: str, value: Any) -> None:
        for namespace in self._namespaces.get(part, ()):
            self.values[part] = namespace[part.rpartition(" ")[2]] = value

    def delete_global(self, part: str) -> None:
        for namespace in self._namespaces.get(part, ()):
            namespace.pop(part.rpartition(" ")[2], None)


def members_of(kind: type) -> dict[str, Member]:
    members: Any = kind.__members__.values() if isinstance(kind, enum.EnumMeta) else ()
    return {
        each._name_: Member(each, {n: v for n, v in vars(each).items() if n not in _NOT_ADDED})
        for each in members
    }


def is_global(part: str) -> bool:
    return " " in part


def methods_of(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """Python 3.14 keeps annotations in a function, which a copy of the class lacks."""
    named = (each for each in attributes.items() if each[0] != "__annotate_func__")
    return {name: each for name, each in named if contents.functions_of(each)}


def is_data(kind: type, name: str, value: Any) -> bool:
    if is_declaration(name) and isinstance(value, dict | list | set | None):  # as `__registry__`
        return name not in _PYTHONS_OWN and not name.startswith(_NOTES)
    if isinstance(kind, enum.EnumMeta) and name.startswith("_") and name.endswith("_"):
        return False
    if is_declaration(name):  # unless it is such as `__version__`
        return name not in _PYTHONS_OWN and type(value) in SCALARS
    is_built_in = hasattr(type(value), "__get__") and not hasattr(value, "__dict__")
    return not (is_global(name) or is_built_in or contents.functions_of(value))


def is_declaration(name: str) -> bool:
    return name == "_abc_impl" or (name.startswith("__") and name.endswith("__"))
