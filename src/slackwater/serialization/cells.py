"""Stores an array's decimals and dates as text and numbers, a piece at a time.

Pickle would call each one's `__reduce__` and keep all that those return until the end, which takes
more memory than the array itself. Cells that are one object still are when they are loaded.

numpy is imported only when an array is at hand.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable
from itertools import chain, repeat
from typing import Any, NamedTuple

from slackwater.serialization.tables import SCALARS

LEAST_CELLS = 1000
_LEAVES = "NAType", "NaTType", "Decimal", "date", "time", "datetime", "timedelta", "UUID"
_SAMPLES = 16
_PIECE_CELLS = 1 << 14


class _Code(NamedTuple):
    """Each function is also given the cells' class."""

    encode: Callable[[Any, list[Any]], bytes]
    decode: Callable[[Any, memoryview], Iterable[Any]]


def _ordinals(kind: Any, days: list[Any]) -> bytes:
    import numpy as np

    return np.fromiter(map(kind.toordinal, days), "i", len(days)).tobytes()


_CODES = {
    ("datetime", "date"): _Code(
        _ordinals, lambda kind, data: map(kind.fromordinal, data.cast("i"))
    ),
    ("decimal", "Decimal"): _Code(
        lambda _, numbers: " ".join(map(str, numbers)).encode(),
        lambda kind, data: map(kind, str(data, "ascii").split()),
    ),
}


def _code_for(kind: type) -> _Code | None:
    return _CODES.get((kind.__module__, kind.__name__))


def reduce(array: Any) -> Any:
    """NotImplemented unless it is long, and has many such cells."""
    import numpy as np

    if array.size < LEAST_CELLS or array.dtype is not np.dtype(object) or not array.flags.forc:
        return NotImplemented
    order = "C" if array.flags.c_contiguous else "F"
    cells = array.ravel(order)
    sampled = dict.fromkeys(map(type, cells[:: len(cells) // _SAMPLES | 1]))
    coded = {kind: code for kind in sampled if (code := _code_for(kind))}
    if not coded:
        return NotImplemented
    cells, places = _distinct(cells)
    is_left, groups = np.ones(len(cells), bool), []
    for kind, code in coded.items():
        is_own = np.frombuffer(bytes(map(operator.is_, map(type, cells), repeat(kind))), bool)
        spans = (slice(at, at + _PIECE_CELLS) for at in range(0, len(cells), _PIECE_CELLS))
        pieces = (code.encode(kind, cells[span][is_own[span]].tolist()) for span in spans)
        groups.append((kind, np.packbits(is_own), [np.frombuffer(e, "B") for e in pieces if e]))
        is_left &= ~is_own
    others = cells[is_left].tolist()
    if not all(each in SCALARS or each.__name__ in _LEAVES for each in set(map(type, others))):
        return NotImplemented  # one might refer back to the array
    return load, (array.shape, order, len(cells), groups, others, places)


def _distinct(cells: Any) -> tuple[Any, Any]:
    """Each object once, in order, and each cell's place among those unless none is repeated."""
    import numpy as np

    addresses = np.frombuffer(memoryview(cells).toreadonly(), np.uintp)
    if np.diff(np.sort(addresses)).all():
        return cells, None
    _, firsts, numbers = np.unique(addresses, return_index=True, return_inverse=True)
    (is_first := np.zeros(len(cells), bool))[firsts] = True
    ranks = is_first.cumsum(dtype=np.min_scalar_type(len(firsts))) - 1
    return cells[is_first], ranks[firsts][numbers]


def load(shape: Any, order: Any, count: int, groups: Any, others: list[Any], places: Any) -> Any:
    """Stored results name this function."""
    import numpy as np

    cells, is_left = np.empty(count, object), np.ones(count, bool)
    for kind, bits, pieces in groups:
        decode = _CODES[kind.__module__, kind.__name__].decode
        is_own = np.unpackbits(bits, count=count).view(bool)
        made = chain.from_iterable(decode(kind, each.data) for each in pieces)
        cells[is_own] = np.fromiter(made, object, np.count_nonzero(is_own))
        is_left &= ~is_own
    cells[is_left] = np.fromiter(others, object, len(others))
    return (cells if places is None else cells[places]).reshape(shape, order=order)
