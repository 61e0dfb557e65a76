"""What is remembered of a task's family: see `scheduler.again.families`."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import IntEnum

from slackwater.protocol.families import words_in


class Deed(IntEnum):
    """The first byte of a Fact.FAMILY, so these numbers are stored. Words of 8 bytes follow."""

    WROTE = 0  # stamps of the files that its descendants left
    PUT = 1  # digests of a queue's name with an item
    SHARED = 2  # digests of names, and stamps, that it may no longer treat as its own
    FINISHED = 3  # the numbers of its own runs


@dataclass(slots=True)
class Family:
    deeds: list[dict[int, None]] = field(default_factory=lambda: [{} for _ in Deed])
    keys: dict[int, None] = field(default_factory=dict)  # see Heritage.keys. They are not stored

    def add(self, fact: bytes) -> None:
        self.deeds[fact[0]].update(dict.fromkeys(words_in(fact[1:])))
