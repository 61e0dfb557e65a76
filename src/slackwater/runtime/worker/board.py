"""The worker's side of the board's memory. Its meaning is in core/worker/board.py."""

from __future__ import annotations

import ctypes
import os
import time
from array import array

from msgspec.msgpack import Decoder, Encoder

from slackwater.config.limits import CARD_BYTES, MIB, MOST_OFFERS
from slackwater.core.worker.effects import Offer
from slackwater.protocol.slots import Execute, Outcome, Rested, Take, WentOn
from slackwater.system.board import BODY_BYTES, BoardMap
from slackwater.system.linux import memfd_create

NEWS_BYTES = 4 * CARD_BYTES
_encode = Encoder().encode
_NEWS = Decoder(list[WentOn])
_OUTCOME = Decoder(tuple[Outcome, int, int, int, float])


class SharedBoard:
    """One sparse file. Each process has a card of its own there, which is called its home."""

    def __init__(self, cap: int) -> None:
        self._cards = MOST_OFFERS + cap // MIB  # no process is granted less than that
        self._file = memfd_create("slackwater-board")
        os.ftruncate(self._file, self._cards * CARD_BYTES)
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"
        self.began_at: dict[int, float] = {}  # the time of day, for each process's latest task
        self._map = shared = BoardMap(self._file)
        self._native, self._address = shared.native, shared.address
        self._homes: dict[int, int] = {}
        self._vacant: list[int] = []
        self._news = ctypes.create_string_buffer(NEWS_BYTES)
        self._news_view = memoryview(self._news)

    @property
    def resident(self) -> int:
        return os.fstat(self._file).st_blocks * 512

    def close(self) -> None:
        os.close(self._file)

    def join(self, process: int) -> None:
        home = self._vacant.pop() if self._vacant else MOST_OFFERS + len(self._homes)
        self._homes[process] = home
        self._map.note_heard(home, 0)

    def leave(self, process: int) -> None:
        self._vacant.append(self._homes.pop(process))
        self.began_at.pop(process, None)

    def heard(self, process: int, count: int) -> None:
        """So many of a process's messages have been dealt with."""
        self._map.note_heard(self._homes[process], count)

    def deal(self, process: int, order: Execute) -> Take:
        """Puts a task in an idle process's home, and returns the message that wakes it."""
        home, body = self._homes[process], _encode(order)
        self._native.slackwater_deal(self._address, home, process, body, len(body))
        self.began_at[process] = time.time()
        return Take(home, body[BODY_BYTES:])

    def outcome(self, rested: Rested) -> Outcome:
        return _OUTCOME.decode(self._map.body(rested.card, rested.rest))[0]

    def offer(self, offer: Offer) -> None:
        fresh, bodies = array("i"), []
        for card, order in offer.fresh:
            bodies.append(body := _encode(order))
            assert len(body) <= BODY_BYTES
            fresh.extend((card, order.suit, len(body)))
        ranks = array("i", offer.order).tobytes()
        self._native.slackwater_offer(
            self._address, fresh.tobytes(), len(bodies), b"".join(bodies), ranks, len(offer.order)
        )

    def listen(self, ring_below: int) -> bool:
        """Asks for a Ring once fewer offers are left. True if some have been taken already."""
        return bool(self._native.slackwater_listen(self._address, ring_below))

    def withdraw(self, card: int) -> bool:
        return bool(self._native.slackwater_withdraw(self._address, card))

    def collect(self) -> list[WentOn]:
        news: list[WentOn] = []
        collect = self._native.slackwater_collect
        while size := collect(self._address, self._cards, self._news, NEWS_BYTES):
            news += _NEWS.decode(self._news_view[:size])
            if size < NEWS_BYTES - CARD_BYTES:
                break
        for each in news:
            self.began_at[each.slot] = each.outcome[4]
        return news
