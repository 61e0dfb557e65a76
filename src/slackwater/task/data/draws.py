"""Finds the random generators that a task was given and has drawn from.

The scheduler fails a task that has drawn the same numbers from one as another task did.
"""

from __future__ import annotations

import pickle
import random
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.protocol.base import as_checksum, same_numbers
from slackwater.serialization import generators
from slackwater.task import worker

MOST_MARKS = 16  # for a task
_WORDS = 624  # in a block of the Mersenne Twister
_MOST_BLOCKS = 256  # that are replayed, in about 5 ms


class Given:
    """A generator that was loaded."""

    def __init__(self, generator: Any, name: object) -> None:
        self._generator, self._name = generator, name
        self._start = self._state()
        self._block = self._words()

    def mark(self) -> int:
        """0 if it is unused. Tasks that have one mark have drawn the same numbers."""
        if (end := self._state()) == self._start:
            return 0
        state = self._start if self._has_gone_on() else end
        return as_checksum(xxh3_64_intdigest(repr(self._name).encode() + state))

    def _state(self) -> bytes:
        each = self._generator
        if isinstance(each, random.Random):
            return pickle.dumps(each.getstate())
        return pickle.dumps((each.state, getattr(each.seed_seq, "n_children_spawned", 0)))

    def _words(self) -> tuple[int, ...]:
        """Of a Mersenne Twister, the only kind that has a method to seed it again."""
        if isinstance(self._generator, random.Random):
            return tuple(random.Random.getstate(self._generator)[1][:_WORDS])
        state = self._generator.state
        return tuple(state["state"]["key"].tolist()) if state["bit_generator"] == "MT19937" else ()

    def _has_gone_on(self) -> bool:
        """From where it was. False if it was seeded again, or has gone too far to tell."""
        if (end := self._words()) == self._block:
            return True
        replay = random.Random(0)
        replay.setstate((random.Random.VERSION, (*self._block, _WORDS), None))
        for _ in range(_MOST_BLOCKS):
            replay.getrandbits(32 * _WORDS)
            if replay.getstate()[1][:_WORDS] == end:
                return True
        return False


class Noting:
    """Lists the generators that are loaded within it. An input's are named after its key."""

    def __init__(self, into: list[Given], key: int | None = None) -> None:
        self._into, self._key, self._first = into, key, len(into)

    def __enter__(self) -> None:
        self._before = generators.on_load.set(self._note)

    def __exit__(self, *_: object) -> None:
        generators.on_load.reset(self._before)

    def _note(self, generator: Any, name: int) -> None:
        if name or self._key is not None:
            place = self._key, len(self._into) - self._first
            self._into.append(Given(generator, name or place))


def marks(steps: dict[Given, str]) -> dict[int, str]:
    """Of the generators that a task's steps took, once it has ended."""
    found: dict[int, str] = {}
    if worker.task is not None and worker.task.may_repeat_draws:
        return found
    for given, step in steps.items():
        mark = given.mark() if len(found) < MOST_MARKS else 0
        if mark and (earlier := found.setdefault(mark, step)) != step:
            raise ValueError(same_numbers(step, earlier))
    return found
