"""Lets a loaded object find what it holds in a registry of its class that has changed since."""

from __future__ import annotations

import gc
from collections.abc import Iterator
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
