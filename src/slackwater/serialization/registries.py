"""Lets a loaded value find what it holds among its class's own objects, such as a registry's."""

from __future__ import annotations

import copyreg
import gc
import operator
import sys
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Container, Iterable, Iterator
from types import CellType, CodeType
from typing import Any, NamedTuple

from slackwater.serialization import contents
from slackwater.serialization.tables import SCALARS

Pair = tuple[Any, Any]  # an original, and its loaded copy


class Entry(NamedTuple):
    registry: Any
    key: Any
    original: Any
    copy: Any


def entries(own: Any, copy: Any, outer: tuple[int, ...] = ()) -> Iterator[Entry]:
    """The objects that both have in the same place, in dicts and lists at any depth."""
    if type(own) is not type(copy) or not isinstance(own, dict | list) or id(own) in outer:
        return
    if isinstance(own, dict):
        pairs = [(key, (each, copy[key])) for key, each in list(own.items()) if key in copy]
    else:
        pairs = list(enumerate(zip(own, copy, strict=False)))
    for key, (original, other) in pairs:
        if type(other) not in SCALARS and other is not original:
            yield Entry(own, key, original, other)
            yield from entries(original, other, (*outer, id(own)))


def adopt(shared: list[Entry], data: list[Any]) -> None:
    """Puts the copies in the originals' places, unless that would undo a change to one of those,
    or part it from something else in `data` that holds it."""
    originals = [each.original for each in shared]
    digest = contents.digest(originals)
    if digest is None or digest != contents.digest([each.copy for each in shared]):
        return
    leaving, inner = set(map(id, originals)), set(map(id, contents.within(originals)))
    holders = [each for each in contents.within([data]) if id(each) not in inner]
    places = {(id(each.registry), each.key) for each in shared if id(each.registry) not in inner}
    if sum(id(each) in leaving for each in gc.get_referents(*holders)) == len(places):
        for registry, key, _, copy in shared:
            if id(registry) not in inner:
                registry[key] = copy


def with_originals(roots: list[Any], pairs: Iterable[Pair]) -> bool:
    """Has the loaded `roots` hold the objects of each pair's original in place of its copy's.

    False if they keep the copies: they hold one whose original is unknown, such as a set's member,
    or hold one where it can't be replaced, as a bound method does.
    """
    twins, unpaired = _paired(pairs)
    if not (twins or unpaired):
        return True
    loaded = _changeable(roots, twins)
    held = [twins[each] for each in twins.keys() & loaded.keys()]
    if not loaded.keys().isdisjoint(copied_in(held + unpaired) - twins.keys()):
        return False
    if not held:
        return True
    holders = [roots, *(each for number, each in loaded.items() if number not in twins)]
    _swap(holders, {number: own for number, (own, _) in twins.items()})
    copies = {id(own): copy for own, copy in held}
    if twins.keys().isdisjoint(_changeable(roots, copies)):
        return True
    _swap(holders, copies)
    return False


def copied_in(pairs: list[Pair]) -> set[int]:
    """The ids of the copies' objects, but for those that the originals have too, such as enums."""
    found = _changeable([copy for _, copy in pairs]).values()
    ids = {id(each() if isinstance(each, weakref.ref) else each) for each in found}
    return ids - _changeable([own for own, _ in pairs]).keys()


def _changeable(roots: list[Any], closed: Container[int] = ()) -> dict[int, Any]:
    return {id(each): each for each in contents.within(roots, closed) if _can_change(each)}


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
        return others.get(id(value), value)

    replaced: list[Any] = []  # so that no new tuple gets the id of an old one
    for holder in holders:
        _swap_in(holder, swapped)


def _paired(pairs: Iterable[Pair]) -> tuple[dict[int, Pair], list[Pair]]:
    """The objects in them, by their copies' ids, and the sets whose members can't be paired."""
    found, unpaired, stack = dict[int, Pair](), list[Pair](), list(pairs)
    while stack:
        own, copy = pair = stack.pop()
        if own is copy or type(own) is not type(copy) or id(copy) in found:
            continue
        if _can_change(copy):
            found[id(copy)] = pair
        if isinstance(own, dict) and len(own) == len(copy):
            stack += zip([*own, *own.values()], [*copy, *copy.values()], strict=True)
        elif isinstance(own, list | tuple | deque) and len(own) == len(copy):
            stack += zip(own, copy, strict=True)
        elif isinstance(own, set | frozenset) and not SCALARS.issuperset(map(type, copy)):
            unpaired.append(pair)
        elif id(copy) in found and not contents.is_opaque(copy):
            stack.append((vars(own), vars(copy)))
    return found, unpaired


def _can_change(value: Any) -> bool:
    return type(value) not in SCALARS and not isinstance(value, tuple | frozenset | CodeType)


def _differ(new: Iterable[Any], old: Iterable[Any]) -> bool:
    return any(map(operator.is_not, new, old))


def _swap_in(holder: Any, swapped: Callable[[Any], Any]) -> None:
    numpy = sys.modules.get("numpy")
    if numpy and type(holder) is numpy.ndarray and holder.dtype == object:
        for at, item in enumerate(holder.flat if holder.flags.writeable else ()):
            if (other := swapped(item)) is not item:
                holder[numpy.unravel_index(at, holder.shape)] = other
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
    if type(holder).__dictoffset__:
        _swap_in(vars(holder), swapped)
    for name in copyreg._slotnames(type(holder)):  # type: ignore[attr-defined]
        if hasattr(holder, name):
            object.__setattr__(holder, name, swapped(getattr(holder, name)))
