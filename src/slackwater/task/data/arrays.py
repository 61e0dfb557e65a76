"""Remembers how plain arrays begin, since most of a job's inputs have the same few shapes.

A task's arithmetic empties the caches, so each call between two steps costs several times what it
would in a loop. See journal/night-by-cause.md.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater.serialization.storing import is_array
from slackwater.serialization.values import ALIGNMENT, buffer_spans, is_plain_data

HEAD_BYTES = 2 * ALIGNMENT  # before the data of all but those with many dimensions
MOST_HEADS = 1_024

_known: dict[bytes, tuple[Callable[[Any], Any], int]] = {}  # with the size of the whole


def recall(stored: memoryview, copy: bool) -> Any:
    """What `deserialize` would give, or None unless it is like an array that was `noted`."""
    known = _known.get(stored[:HEAD_BYTES].tobytes())
    if known is None or known[1] != len(stored):
        return None
    return known[0](bytearray(stored[HEAD_BYTES:]) if copy else stored[HEAD_BYTES:])


def note(stored: memoryview, value: Any) -> None:
    """For any value that has just been deserialized."""
    kind: Any = type(value)
    if not (is_array(kind) and is_plain_data(stored)):
        return
    if buffer_spans(stored) == [(HEAD_BYTES, len(stored) - HEAD_BYTES)]:
        if len(_known) == MOST_HEADS:
            _known.clear()
        make = partial(kind, value.shape, value.dtype.str)
        _known[stored[:HEAD_BYTES].tobytes()] = make, len(stored)
