"""Lets a loaded value find what it holds among its class's own objects, such as a registry's."""

from __future__ import annotations

import copyreg
import functools
import gc
import operator
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CodeType, FunctionType, MappingProxyType, MethodType
from typing import Any

from slackwater.serialization import contents
from slackwater.serialization.tables import SCALARS
from slackwater.system.imports import imported

Pair = tuple[Any, Any]  # an original, and its loaded copy

_MAPPINGS = dict, MappingProxyType, weakref.WeakValueDictionary


def with_originals(roots: list[Any], alike: list[Pair], edited: list[Pair]) -> None:
    """Has the loaded `roots` hold the objects of each pair's original in place of its copy's.

    Of the pairs that have been `edited`, that is done for the entries that are still alike. They
    keep a copy if they also hold something in it whose original is unknown.
    """
    if entries := [entry for pair in edited for entry in _entries(*pair)]:
        held = {id(copy) for _, copy in entries}.intersection(map(id, contents.within(roots)))
        alike = alike + [each for each in entries if id(each[1]) in held and _are_alike(*each)]
    twins = _paired(alike)
    twins |= {id(e[1]): e for e in alike if isinstance(e[1], str | tuple) and e[0] is not e[1]}
    while twins and not twins.keys().isdisjoint(map(id, contents.within(roots, twins))):
        loaded = {id(e): e for e in contents.within(roots, twins) if type(e) not in SCALARS}
        holders = {number: each for number, each in loaded.items() if number not in twins}
        met = loaded.keys() & twins.keys()
        if holders.keys().isdisjoint(_copied_in([twins[each] for each in met])):
            _swap([roots, *holders.values()], {number: own for number, (own, _) in twins.items()})
            return
        for each in met:
            if not holders.keys().isdisjoint(_copied_in([twins[each]])):
                del twins[each]


def _copied_in(pairs: list[Pair]) -> set[int]:
    """The ids of the copies' objects, but for those that the originals have too, such as enums."""
    own, found = ([*filter(_can_change, contents.within(e[at] for e in pairs))] for at in (0, 1))
    ids = {id(each() if isinstance(each, weakref.ref) else each) for each in found}
    return ids.difference(map(id, own))


def _entries(own: Any, copy: Any, outer: tuple[int, ...] = ()) -> Iterator[Pair]:
    """The objects that both have in the same place, in dicts and lists at any depth."""
    if type(own) is not type(copy) or id(own) in outer:
        return
    pairs: Iterable[Pair] = ()
    if isinstance(own, _MAPPINGS):
        pairs = [(each, copy[key]) for key, each in list(own.items()) if key in copy]
    elif isinstance(own, list):
        pairs = zip(own, copy, strict=False)
    for original, other in pairs:
        if _can_change(other) and other is not original:
            yield original, other
            yield from _entries(original, other, (*outer, id(own)))


def _are_alike(own: Any, copy: Any) -> bool:
    return (digest := contents.digest(own)) is not None and digest == contents.digest(copy)


def _swap(holders: list[Any], others: dict[int, Any]) -> None:
    """Replaces each object that they hold, if `others` has one for its id."""

    def swapped(value: Any) -> Any:
        if id(value) not in others and isinstance(value, tuple | frozenset):
            others[id(value)] = value
            replaced.append(value)
            if _differ(items := list(map(swapped, value)), value):
                base: Any = tuple if isinstance(value, tuple) else frozenset
                others[id(value)] = made = base.__new__(type(value), items)
                getattr(made, "__dict__", {}).update(getattr(value, "__dict__", {}))
        elif type(value) is MethodType and id(value) not in others and id(value.__self__) in others:
            replaced.append(value)
            others[id(value)] = MethodType(value.__func__, others[id(value.__self__)])
        return others.get(id(value), value)

    replaced: list[Any] = []  # so that no new tuple gets the id of an old one
    for holder in holders:
        _swap_in(holder, swapped)


def _paired(pairs: Iterable[Pair]) -> dict[int, Pair]:
    """The objects in them, by their copies' ids."""
    found, stack = dict[int, Pair](), list(pairs)
    while stack:
        own, copy = pair = stack.pop()
        if own is copy or type(own) is not type(copy) or id(copy) in found:
            continue
        if _can_change(copy):
            found[id(copy)] = pair
        if isinstance(own, _MAPPINGS) and len(own) == len(copy):
            stack += _in_turn(own, copy) + _in_turn(own.values(), copy.values())
        elif isinstance(own, list | tuple | deque) and len(own) == len(copy):
            stack += _in_turn(own, copy)
        elif isinstance(own, set | frozenset | weakref.WeakSet) and not SCALARS.issuperset(
            map(type, copy)
        ):
            originals, copies = _told_apart(own), _told_apart(copy)
            stack += [(originals[each], copies[each]) for each in originals.keys() & copies.keys()]
        elif id(copy) in found and not contents.is_opaque(copy):
            stack.append((vars(own), vars(copy)))
    return found


def _in_turn(own: Iterable[Any], copy: Iterable[Any]) -> list[Pair]:
    return [] if SCALARS.issuperset(map(type, copy)) else list(zip(own, copy, strict=True))


def _told_apart(members: Iterable[Any]) -> dict[bytes, Any]:
    """By their digests, those that are like no other."""
    alike = defaultdict[bytes | None, list[Any]](list)
    for each in members:
        alike[contents.digest(each)].append(each)
    return {digest: found[0] for digest, found in alike.items() if digest and len(found) == 1}


def _can_change(value: Any) -> bool:
    return type(value) not in SCALARS and not isinstance(value, tuple | frozenset | CodeType)


def _differ(new: Iterable[Any], old: Iterable[Any]) -> bool:
    return any(map(operator.is_not, new, old))


def _swap_in_array(numpy: Any, array: Any, swapped: Callable[[Any], Any]) -> None:
    for name in array.dtype.names or ():
        _swap_in_array(numpy, array[name], swapped)
    can_swap = array.dtype == object and array.flags.writeable
    for at, item in enumerate(array.flat if can_swap else ()):
        if (other := swapped(item)) is not item:
            array[numpy.unravel_index(at, array.shape)] = other


def _swap_in(holder: Any, swapped: Callable[[Any], Any]) -> None:
    numpy = imported("numpy")
    if numpy and isinstance(holder, numpy.ndarray) and holder.dtype.hasobject:
        _swap_in_array(numpy, numpy.ndarray.view(holder, numpy.ndarray), swapped)
    if not _differ(map(swapped, held := gc.get_referents(holder)), held):
        return
    if isinstance(holder, dict):
        entries = [(swapped(key), swapped(value)) for key, value in holder.items()]
        base: Any = OrderedDict if isinstance(holder, OrderedDict) else dict
        base.clear(holder)
        base.update(holder, entries)
    elif isinstance(holder, list | set):
        base, items = list if isinstance(holder, list) else set, list(map(swapped, holder))
        base.__init__(holder, items)
    elif isinstance(holder, deque):
        deque.__init__(holder, list(map(swapped, holder)), holder.maxlen)
    elif type(holder) is CellType:
        holder.cell_contents = swapped(holder.cell_contents)
    elif type(holder) is FunctionType:
        holder.__defaults__ = swapped(holder.__defaults__)
    elif isinstance(holder, BaseException):
        BaseException.__setattr__(holder, "args", swapped(holder.args))
    elif isinstance(holder, functools.partial):
        state = swapped(holder.func), swapped(holder.args), holder.keywords, vars(holder)
        functools.partial.__setstate__(holder, state)  # type: ignore[attr-defined]
    if type(holder).__dictoffset__:
        _swap_in(vars(holder), swapped)
    for name in copyreg._slotnames(type(holder)):  # type: ignore[attr-defined]
        if hasattr(holder, name):
            object.__setattr__(holder, name, swapped(getattr(holder, name)))
