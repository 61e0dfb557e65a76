"""Lets a loaded value find what it holds among its class's own objects, such as a registry's."""

from __future__ import annotations

import copyreg
import gc
import operator
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CodeType
from typing import Any, NamedTuple

from slackwater.serialization import contents
from slackwater.serialization.tables import SCALARS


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


def with_originals(roots: list[Any], pairs: Iterable[tuple[Any, Any]]) -> None:
    """Has the loaded `roots` hold the objects of each pair's original in place of its copy's.

    But not if they hold one whose original is unknown, such as a set's member.
    """
    if not (originals := _originals(pairs)):
        return
    loaded = {id(each): each for each in contents.within([roots], originals) if _can_change(each)}
    copies = [loaded[each] for each in originals.keys() & loaded.keys()]
    held = (each() if isinstance(each, weakref.ref) else each for each in contents.within(copies))
    inside = set(map(id, held)) - originals.keys()
    if not copies or not inside.isdisjoint(loaded):
        return

    def swapped(value: Any) -> Any:
        if id(value) not in originals and isinstance(value, tuple | frozenset):
            originals[id(value)] = value
            if _differ(items := list(map(swapped, value)), value):
                base: Any = tuple if isinstance(value, tuple) else frozenset
                originals[id(value)] = made = base.__new__(type(value), items)
                getattr(made, "__dict__", {}).update(getattr(value, "__dict__", {}))
        return originals.get(id(value), value)

    for holder in loaded.values():
        if id(holder) not in originals:
            _swap_in(holder, swapped)


def _originals(pairs: Iterable[tuple[Any, Any]]) -> dict[int, Any]:
    """By their copies' ids."""
    found, stack = dict[int, Any](), list(pairs)
    while stack:
        own, copy = stack.pop()
        if own is copy or type(own) is not type(copy) or id(copy) in found:
            continue
        if _can_change(copy):
            found[id(copy)] = own
        if isinstance(own, dict) and len(own) == len(copy):
            stack += zip([*own, *own.values()], [*copy, *copy.values()], strict=True)
        elif isinstance(own, list | tuple) and len(own) == len(copy):
            stack += zip(own, copy, strict=True)
        elif id(copy) in found and not contents.is_opaque(copy):
            stack.append((vars(own), vars(copy)))
    return found


def _can_change(value: Any) -> bool:
    return type(value) not in SCALARS and not isinstance(value, tuple | frozenset | CodeType)


def _differ(new: Iterable[Any], old: Iterable[Any]) -> bool:
    return any(map(operator.is_not, new, old))


def _swap_in(holder: Any, swapped: Callable[[Any], Any]) -> None:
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
    elif type(holder) is CellType:
        holder.cell_contents = swapped(holder.cell_contents)
    if type(holder).__dictoffset__:
        _swap_in(vars(holder), swapped)
    for name in copyreg._slotnames(type(holder)):  # type: ignore[attr-defined]
        if hasattr(holder, name):
            object.__setattr__(holder, name, swapped(getattr(holder, name)))
