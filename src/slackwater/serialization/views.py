"""Stores a numpy view so that it comes back a view of the same kind, and takes little room.

NumPy adds floats in an order that follows from the strides: which axes run end to end, which step
over other items, and which go backwards. A stored view of floats keeps all of that, with each gap
cut down to one item. So does one of 64-bit integers, which a mean adds as floats that round.
A view that repeats items, as a broadcast or a sliding window does, is stored
with each item once.

numpy is imported only when an array is at hand.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NamedTuple

from slackwater.serialization.canonical import Call

# Set for a task from state folders 1 to 5. They have the checksums of results whose views of
# integers lost their gaps, whose broadcasts of one float were loaded dense, and whose arrays lost
# their attributes and the memory that they shared; and of all that was computed from those.
keeps_fewer = ContextVar("keeps_fewer", default=False)
# Set for one from 1 to 6, whose broadcasts of zeros, or of anything but floats, were loaded dense.
fills_broadcasts = ContextVar("fills_broadcasts", default=False)
# A task's payload has the number of its way. It sets those of these from that place on.
FORMER_WAYS = keeps_fewer, fills_broadcasts
TODAYS_WAY = len(FORMER_WAYS)


class Core(NamedTuple):
    """The items of a view, each once. Its last axis has the shortest stride."""

    items: Any
    places: list[tuple[int, int]]  # for each of the view's axes: its own axis, and the step on it


def has_core(array: Any) -> bool:
    """NumPy can't give other strides to its own long strings, or to records with objects."""
    return not array.dtype.hasobject or array.dtype.kind == "O"


def core_of(array: Any) -> Core:
    """Axes that run end to end or overlap become one. The array must not be empty."""
    counts: list[int] = []
    units: list[int] = []
    places = [(-1, 0)] * array.ndim
    moving = (at for at in range(array.ndim) if array.strides[at] and array.shape[at] > 1)
    for axis in sorted(moving, key=lambda at: abs(array.strides[at])):
        stride = abs(array.strides[axis])
        if not units or stride % units[0] or stride > units[0] * counts[0]:
            units.insert(0, stride)
            counts.insert(0, 1)
        counts[0] += stride // units[0] * (array.shape[axis] - 1)
        places[axis] = -len(units), array.strides[axis] // units[0]
    forwards = array[tuple(slice(None, None, -1 if each < 0 else 1) for each in array.strides)]
    return Core(_restrided(forwards, counts or [1], units or [array.itemsize]), places)


def has_repeats(array: Any) -> bool:
    """Whether it shows an item twice, as a broadcast or a sliding window does."""
    return bool(array.size > 1 and core_of(array).items.size < array.size)


def reduce_view(array: Any, spaced: Callable[[Any], Any] = lambda _: None) -> Any:
    """NotImplemented if a dense copy with the same order of axes would act the same.

    `spaced` may give a stand-in for some rows, end to end, with a zero after each and one more.
    """
    import numpy as np

    if array.size < 2 or not has_core(array):
        return NotImplemented
    items, places = core_of(array)
    repeats, has_gaps = items.size < array.size, array.dtype.kind in "fc"
    unrepeated = math.prod(n for n, step in zip(array.shape, array.strides, strict=True) if step)
    is_blank = has_gaps and items.size == 1 and (keeps_fewer.get() or not items.any())
    is_broadcast = repeats and items.size == unrepeated
    if is_broadcast and (is_blank or not has_gaps) and fills_broadcasts.get():
        return NotImplemented  # see `reduce_broadcast`
    if array.dtype.kind in "iu" and array.itemsize == 8:
        has_gaps = not (repeats or keeps_fewer.get())
    is_dense = items.flags.c_contiguous and all(step >= 0 for _, step in places)
    if not repeats and (is_dense or not has_gaps):
        return NotImplemented
    if items.flags.c_contiguous:
        base, units = items.reshape(-1), [each // array.itemsize for each in items.strides]
    else:
        units = [1 + (has_gaps and items.strides[-1] != array.itemsize)]
        for count in items.shape[:0:-1]:
            units.insert(0, units[0] * (count + has_gaps))
        if not (has_gaps and items.ndim == 2 and (base := spaced(items))):
            base = np.zeros(units[0] * (len(items) - (items.ndim == 1)) + 1, array.dtype)
            load_view(base, items.shape, 0, units, True)[...] = items
    steps = [units[axis] * step for axis, step in places]
    start = sum(-step * (n - 1) for step, n in zip(steps, array.shape, strict=True) if step < 0)
    return load_view, (base, array.shape, start, steps, array.flags.writeable or not repeats)


def load_view(base: Any, shape: Any, start: int, steps: list[int], writeable: bool) -> Any:
    """Stored results name this function."""
    return _restrided(base[start:], shape, [step * base.itemsize for step in steps], writeable)


def _restrided(array: Any, shape: Any, strides: list[int], writeable: bool = True) -> Any:
    """As raw bytes, since `as_strided` rebuilds a type from its description, which may fail."""
    from numpy.lib.stride_tricks import as_strided

    if array.dtype.hasobject:
        return as_strided(array, shape, strides, writeable=writeable)
    raw = array.view(f"V{array.itemsize}")
    return as_strided(raw, shape, strides, writeable=writeable).view(array.dtype)


def reduce_broadcast(array: Any) -> Any:
    """Stores each repeated item once. It is loaded whole."""
    import numpy as np

    core = array[tuple(slice(None if stride else 1) for stride in array.strides)]
    if core.size == array.size:
        return NotImplemented
    return np.ndarray.copy, (Call(np.broadcast_to, (core, array.shape)),)


def core_in(reduced: Any) -> Any:
    """The array that `reduce_view` or `reduce_broadcast` stores in place of a view."""
    core = reduced[1][0]
    return core if reduced[0] is load_view else core.__reduce__()[1][0]
