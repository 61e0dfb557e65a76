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


class Uncounted:
    """What is made within its blocks brings the next collection no nearer, until `end`.

    A loaded input would set one off at once, which would walk all of it and free nothing.
    """

    def __init__(self) -> None:
        self._usual = self._raised = gc.get_threshold()[0]

    def __enter__(self) -> None:
        self._was_enabled, self._count = gc.isenabled(), gc.get_count()[0]
        if self._was_enabled:
            gc.disable()

    def __exit__(self, *_: object) -> None:
        if not self._was_enabled:
            return
        if self._usual and gc.get_threshold()[0] == self._raised:
            self._raised += max(gc.get_count()[0] - self._count, 0)
            gc.set_threshold(self._raised)
            if self._lower not in gc.callbacks:
                gc.callbacks.append(self._lower)
        gc.enable()

    def end(self) -> None:
        self._lower()
        if self._lower in gc.callbacks:
            gc.callbacks.remove(self._lower)

    def _lower(self, *_: object) -> None:
        if gc.get_threshold()[0] == self._raised:  # or else a task has set its own
            gc.set_threshold(self._usual)
            self._raised = self._usual
