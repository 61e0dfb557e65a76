"""Maps the board of cards that a worker shares with its task processes: see native/board."""

from __future__ import annotations

import ctypes
import mmap
import os

from slackwater.config.limits import CARD_BYTES
from slackwater.system import pages
from slackwater.system.build import library

HEADER_BYTES = 32
BODY_BYTES = CARD_BYTES - HEADER_BYTES  # the rest of a longer body goes over the link
_SIZE, _HEARD = 1, 5  # words of a card's header


class BoardMap:
    """It lasts as long as the process does, and needs no descriptor."""

    def __init__(self, descriptor: int) -> None:
        size = os.fstat(descriptor).st_size
        address = pages.map_file(descriptor, 0, size, mmap.MAP_SHARED)
        self.native = ctypes.PyDLL(str(library("board")))
        self.address = ctypes.c_void_p(address)
        self.bytes = pages.view_of(address, size)
        self._words = self.bytes.cast("I")

    def body(self, card: int, rest: bytes) -> bytes:
        start = card * CARD_BYTES + HEADER_BYTES
        size = min(self._words[card * CARD_BYTES // 4 + _SIZE], BODY_BYTES)
        return b"".join((self.bytes[start : start + size], rest))

    def note_heard(self, home: int, count: int) -> None:
        self._words[home * CARD_BYTES // 4 + _HEARD] = count % (1 << 32)
