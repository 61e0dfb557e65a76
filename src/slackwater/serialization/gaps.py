"""Keeps a value's views on one buffer if they have items in common, and their array is elsewhere.

Two lagged columns of a matrix are such views. The buffer holds only their items, with each gap
between rows cut down. A row and a column would still need the room of the matrix, so they part.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

from slackwater.serialization import overlaps, views

MOST_COMPARED = 64  # views, each with every other. More in a stretch of memory are one group
_MOST_WORK = 1_000  # for NumPy to show that two have nothing in common


class _Place(NamedTuple):
    start: int  # of an array's first item
    strides: tuple[int, ...]
    shape: tuple[int, ...]
    itemsize: int

    @classmethod
    def of(cls, array: Any) -> _Place:
        return cls(array.ctypes.data, array.strides, array.shape, array.itemsize)

    @property
    def steps(self) -> list[int]:
        return [abs(step) for n, step in zip(self.shape, self.strides, strict=True) if n > 1]

    def bounds(self, longest: float = math.inf) -> tuple[int, int]:
        """Of what it reaches by steps that are shorter than that."""
        axes = zip(self.shape, self.strides, strict=True)
        reaches = [(n - 1) * step for n, step in axes if abs(step) < longest]
        low = self.start + sum(each for each in reaches if each < 0)
        return low, low + sum(map(abs, reaches)) + self.itemsize


Moves = dict[_Place, tuple[Any, int, tuple[int, ...]]]  # to a buffer, with an offset and strides


def moves_of(arrays: list[Any], hosts: list[overlaps.Host]) -> Moves:
    """A group moves whole, so a host's arrays stay together."""
    return {old: new for group in groups(arrays, hosts) for old, new in _moved(group).items()}


def groups(arrays: list[Any], hosts: list[overlaps.Host]) -> Iterator[list[Any]]:
    """Of those that share items, some with gaps, but do not all lie in one of the `hosts`."""
    if len(arrays) < 2 or all(each.flags.forc for each in arrays):
        return
    for stretch in overlaps.stretches(arrays):
        if not _are_apart(stretch, hosts):
            continue
        if len(stretch) <= MOST_COMPARED:
            yield from (each for each in _sharing(stretch) if _are_apart(each, hosts))
        elif _any_share(stretch):
            yield stretch


def _are_apart(group: list[Any], hosts: list[overlaps.Host]) -> bool:
    """Broadcasts alone are left to `views`."""
    if len(group) < 2 or all(e.flags.forc for e in group) or all(map(_is_broadcast, group)):
        return False
    homes = {overlaps.host_of(each, hosts) for each in group}
    return len(homes) > 1 or None in homes


def _is_broadcast(array: Any) -> bool:
    return any(n > 1 and not step for n, step in zip(array.shape, array.strides, strict=True))


def reduce(array: Any, dtype: Any, moves: Moves) -> Any:
    """None unless it has been moved."""
    move = moves.get(_Place.of(array)) if moves else None
    return move and (overlaps.load, (overlaps.is_writeable(array), array.shape, dtype, *move))


def _sharing(arrays: list[Any]) -> Iterator[list[Any]]:
    import numpy as np

    may_share: Any = np.may_share_memory
    while arrays:
        group = [arrays.pop()]
        for member in group:
            shares = [may_share(member, each, _MOST_WORK) for each in arrays]
            group += [each for each, does in zip(arrays, shares, strict=True) if does]
            arrays = [each for each, does in zip(arrays, shares, strict=True) if not does]
        yield group


def _any_share(arrays: list[Any]) -> bool:
    """Marks their items in an empty buffer. False too if that would be too large."""
    import numpy as np

    if not (moves := _places_for(cores := _cores_of(arrays), [])):
        return False
    for core in cores:
        buffer, start, steps = moves[_Place.of(core)]
        mark = np.bytes_(b"1" * core.itemsize)
        np.ndarray(core.shape, mark.dtype, buffer, start, steps)[...] = mark
    return bool(np.count_nonzero(buffer) < sum(each.nbytes for each in cores))


def _cores_of(arrays: list[Any]) -> list[Any]:
    """Each item once, as windows may have far more than their array."""
    return [views.core_of(each).items if views.has_repeats(each) else each for each in arrays]


def _moved(group: list[Any]) -> Moves:
    import numpy as np

    moves = _places_for(cores := _cores_of(group), [*filter(views.has_repeats, group)])
    for core in cores if moves else ():
        np.ndarray(core.shape, core.dtype, *moves[_Place.of(core)])[...] = core
    return moves


def _places_for(cores: list[Any], repeating: list[Any]) -> Moves:
    """In one buffer of zeros, unless that would be too large."""
    import numpy as np

    old, alignment = list(map(_Place.of, cores + repeating)), max(e.dtype.alignment for e in cores)
    steps = sorted({step for each in old for step in each.steps if step})[-MOST_COMPARED:]
    unit = math.lcm(*(each.itemsize for each in old))  # or complex numbers are added otherwise
    new = min([old, *(_closer(old, step, unit) for step in steps)], key=_room)
    if _room(new) > overlaps.MOST_GROWTH * sum(each.nbytes for each in cores):
        return {}
    low = min(each.bounds()[0] for each in new)
    buffer, moves = np.zeros(low % alignment + _room(new), "B"), {}
    for before, place in zip(old, new, strict=True):
        moves[before] = buffer, place.start - low + low % alignment, place.strides
    return moves


def _closer(places: list[_Place], least: int, unit: int) -> list[_Place]:
    """Takes steps of `least` or more to lead to other rows. A gap stays a gap: see `views`."""
    steps = [step for each in places for step in each.steps]
    period = math.gcd(*(step for step in steps if step >= least))
    firsts = [each.bounds(least) for each in places]
    rows = [(low - firsts[0][0] + period // 2) // period for low, _ in firsts]
    ends = [end - row * period for row, both in zip(rows, firsts, strict=True) for end in both]
    gap = max(*(step for step in steps if step < least), *(each.itemsize for each in places))
    cut = max(period - (max(ends) - min(ends) + gap), 0) // unit * unit
    return [
        each._replace(
            start=each.start - row * cut,
            strides=tuple(s - s // period * cut if abs(s) >= least else s for s in each.strides),
        )
        for each, row in zip(places, rows, strict=True)
    ]


def _room(places: list[_Place]) -> int:
    ends = [end for each in places for end in each.bounds()]
    return max(ends) - min(ends)
