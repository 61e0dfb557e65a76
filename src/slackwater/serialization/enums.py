"""Sends a script's Enum whole.

cloudpickle defines it again from its members' names and values. That leaves out aliases and named
combinations of flags, and gives each member's constructor only its value.
"""

from __future__ import annotations

import datetime
import functools
import sys
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from slackwater.serialization.class_parts import MEMBERS_OWN, members_of

# The types whose instances can be made with none of a subclass's code, and how to read one.
_BASES: dict[type, Any] = {
    each: vars(each)["__getnewargs__"] for each in (int, float, str, bytes, tuple)
}
_TIMES: tuple[type, ...] = datetime.date, datetime.datetime, datetime.time, datetime.timedelta
_BASES |= {kind: lambda member, kind=kind: kind.__reduce__(member)[1] for kind in _TIMES}
_BASES[object] = lambda _: ()
_of_set_up: weakref.WeakKeyDictionary[type, dict[str, set[str]]] = weakref.WeakKeyDictionary()


def mended(kind: Any, made: tuple[Any, Any], setter: Any) -> tuple[tuple[Any, Any], Any]:
    """Takes and gives the call that makes the class, and what sets its attributes."""
    members = kind.__members__
    extras = {name: own for name, (_, own) in members_of(kind).items() if own}
    setter = functools.partial(set_attributes, extras, setter)
    has_constructor = any(
        "__new_member__" in vars(e) and e.__module__ != "enum" for e in kind.__mro__
    )
    if not (extras or has_constructor or len(members) > len(kind) or issubclass(kind, _TIMES)):
        return made, setter
    make, (bases, name, qualname, _, *rest) = made
    values = {name: each._value_ for name, each in members.items()}
    hides_a_name = any(name in vars(base) for base in kind.__mro__[1:] for name in members)
    if (base := _built_in_base(kind)) in _BASES and not hides_a_name:
        parts = [
            (name, _BASES[base](each), {n: v for n, v in vars(each).items() if n in MEMBERS_OWN})
            for name, each in members.items()
        ]
        own = {name: each for name, each in vars(kind).items() if type(each) is int}  # flags' masks
        own["_member_names_"] = kind._member_names_
        made = with_members, (base, parts, own, make, bases, name, qualname, {}, *rest)
    else:
        made = make, (bases, name, qualname, values, *rest)
    return made, setter


def _built_in_base(kind: type) -> Any:
    return next(e for e in kind.__mro__ if getattr(vars(e).get("__new__"), "__self__", None) is e)


def with_members(
    base: Any, parts: list[Any], own: dict[str, Any], make: Callable[..., Any], *arguments: Any
) -> Any:
    """`make` is cloudpickle's, and gives an Enum with none. Stored values name this function."""
    known = sys.modules[make.__module__]._DYNAMIC_CLASS_TRACKER_BY_ID
    if (kind := known.get(arguments[5])) is not None:
        return kind
    kind = make(*arguments)
    for name, contents, attributes in parts:
        if (member := kind._member_map_.get(attributes["_name_"])) is None:
            member = base.__new__(kind, *contents)
            vars(member).update(attributes, __objclass__=kind)
        kind._member_map_[name] = member
        with suppress(TypeError):  # a value with no hash is found by a search
            kind._value2member_map_.setdefault(member._value_, member)
    for name, each in (own | kind._member_map_).items():
        type.__setattr__(kind, name, each)
    return kind


def keep_attributes(kind: type) -> None:
    """No later load removes those that its members have now."""
    if members := members_of(kind):
        _of_set_up[kind] = {name: set(each.attributes) for name, each in members.items()}


def set_attributes(extras: dict[str, Any], setter: Any, kind: Any, state: Any) -> None:
    """Stored values name this function."""
    members = kind.__members__
    for name, (member, present) in members_of(kind).items():
        attributes = extras.get(name, {})
        for gone in present.keys() - attributes.keys() - _of_set_up.get(kind, {}).get(name, set()):
            del vars(member)[gone]
        vars(member).update(attributes)
    setter(kind, ({name: each for name, each in state[0].items() if name not in members}, state[1]))
