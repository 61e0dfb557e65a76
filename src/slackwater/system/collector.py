"""Pauses Python's garbage collector."""

from __future__ import annotations

import gc
import itertools
from collections.abc import Iterator
from contextlib import contextmanager

MANY_OBJECTS = 200_000  # a collection of fewer takes under 50 ms
COLLECTED_EVERY = 8  # pauses that made that many, which bounds the cycles that they leave behind
FROZEN_AT_START = 1_000  # at most, by Python itself; more are someone's, and must stay frozen

_large_pauses = itertools.count(1)


@contextmanager
def collector_paused(listing: int = 0) -> Iterator[None]:
    """For making many objects that all stay: collections would take seconds, and free nothing.

    A new list of old objects is as slow to walk. `listing` is how many those are.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            made = gc.get_count()[0] + listing
            if made > MANY_OBJECTS and gc.get_freeze_count() < FROZEN_AT_START:
                _age_new_objects()
            gc.enable()


def _age_new_objects() -> None:
    """Python would now walk them once for each of its generations."""
    if next(_large_pauses) % COLLECTED_EVERY:
        gc.freeze()
        gc.unfreeze()  # into the oldest generation
    else:
        gc.collect()
