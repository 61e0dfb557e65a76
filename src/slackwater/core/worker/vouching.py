"""Answers the scheduler's question "do you really have this?" by reading the bytes."""

from __future__ import annotations

from collections import defaultdict

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Busy, Check, Copy
from slackwater.core.worker.store import Store
from slackwater.protocol import workers as link

# What is checked at once, unasked. A real question waits behind that.
IDLE_CHECK_BYTES = 8 * MIB
IDLE_CHECKS = 64


class Vouching:
    """Vouches for a copy only after a checksum that began after the question.

    A copy that is both in memory and on disk is checked in both, because either may be all that
    is left a moment later. Each copy has one check under way at most; questions that arrive
    meanwhile share the next.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._checking: dict[Copy, list[int]] = {}  # the rounds that its check will answer
        self._next: defaultdict[Copy, list[int]] = defaultdict(list)
        self._answers: dict[int, link.Vouched] = {}
        self.unchecked: list[Copy] = []  # found on disk at the start, and checked in idle time

    def ask(self, vouch: link.Vouch) -> None:
        for key in vouch.keys:
            copy = self._store.copies.get(key)
            if copy is None or not copy.number:
                self._answer_to(vouch.round).refused.append(key)
            elif copy in self._checking:
                self._next[copy].append(vouch.round)
            else:
                self._check(copy, [vouch.round])

    def doubt(self, copy: Copy) -> None:
        """Has a copy checked, though nobody has asked."""
        if copy not in self._checking and copy.data is None:
            self._read(copy, [])

    def checked(self, copy: Copy, in_memory: bool, on_disk: bool | None) -> None:
        """See `events.Checked`."""
        is_unread = on_disk is None and not copy.ready
        if not in_memory:
            self._store.damaged(copy)
        elif not (on_disk or is_unread):
            self._store.damaged_on_disk(copy)
        self._answer(copy, self._checking.pop(copy), is_unread)
        if rounds := self._next.pop(copy, None):
            self._check(copy, rounds)
        self._store.returned(copy, used=False)

    def advance(self) -> None:
        store = self._store
        while store.doubted:
            if store.has(copy := store.doubted.pop()):
                self.doubt(copy)
        idle = store.connected and not (self._checking or store.leaving or store.reading)
        size = 0
        while self.unchecked and idle and size < IDLE_CHECK_BYTES:
            copy = self.unchecked.pop()
            if copy.number and copy.offset < 0:  # or it has gone, or been read and so checked
                self._check(copy, [])
                size += max(copy.size, IDLE_CHECK_BYTES // IDLE_CHECKS)
        if self._answers:
            self._store.outbox.extend(self._answers.values())
            self._answers.clear()

    def forget_questions(self) -> None:
        """A round's number means nothing on a later connection."""
        self._next.clear()
        self._answers.clear()
        for rounds in self._checking.values():
            rounds.clear()

    def _check(self, copy: Copy, rounds: list[int]) -> None:
        if copy.data is not None or not copy.number:  # immutable bytes on the heap, or gone
            self._answer(copy, rounds)
        else:
            self._read(copy, rounds)

    def _read(self, copy: Copy, rounds: list[int]) -> None:
        self._checking[copy] = rounds
        self._store.pin(copy)
        disk = -1 if copy.busy is Busy.WRITING else copy.disk
        self._store.effects.append(Check(copy, copy.offset if copy.ready else -1, disk))

    def _answer(self, copy: Copy, rounds: list[int], is_unread: bool = False) -> None:
        for answer in map(self._answer_to, rounds):
            if copy.number and not is_unread:
                answer.copies.append((copy.key, copy.number))
            else:
                answer.refused.append(copy.key)

    def _answer_to(self, round: int) -> link.Vouched:
        return self._answers.get(round) or self._answers.setdefault(round, link.Vouched(round, []))
