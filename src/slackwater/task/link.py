"""The task process's end of its blocking link to the worker, and of their board."""

from __future__ import annotations

import ctypes
import os
import select
import time
from _thread import RLock
from collections.abc import Callable
from typing import Any

import msgspec

from slackwater.config.limits import CARD_BYTES
from slackwater.protocol.slots import (
    UNORDERED,
    Execute,
    FromSlot,
    Outcome,
    Rested,
    Result,
    Ring,
    Take,
    ToSlot,
)
from slackwater.system.board import BODY_BYTES, HEADER_BYTES, BoardMap
from slackwater.system.gate_page import Page


class Link:
    """Any thread may use it while it holds `lock`. If the worker goes, the process ends."""

    def __init__(self, descriptor: int, board: str) -> None:
        os.set_blocking(descriptor, True)
        self.lock = RLock()
        self.task: int | None = None  # the running task's key; the worker listens only then
        self.group = 0  # of that task
        self.seconds_waited = 0.0  # by that task, for what similar ones won't wait for
        self.has_left_slot = False  # that task has, so this process may not go on to another
        self._descriptor = descriptor
        self._readable = select.poll()
        self._readable.register(descriptor, select.POLLIN)
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode: Callable[[memoryview], ToSlot] = msgspec.msgpack.Decoder(ToSlot).decode
        self._decode_order = msgspec.msgpack.Decoder(Execute).decode
        with open(board, "r+b", buffering=0) as file:
            self._board = BoardMap(file.fileno())
        self._go_on = self._board.native.slackwater_go_on
        self._total = ctypes.PyDLL(None).slackwater_total
        self._total.restype = ctypes.c_int64
        self._sent = self._home = self._card = self._suit = self._most_held = 0
        self._rings = False
        self._taken: memoryview | None = None  # the order that it has gone on to
        os.register_at_fork(after_in_child=self._disown)

    def next_order(self) -> ToSlot | Execute:
        if (taken := self._taken) is not None:
            self._taken = None
            order = self._decode_order(taken)
            self._rings, self.group = order.rings, order.group
            return order
        if not isinstance(message := self.receive(), Take):
            return message
        self._home = self._card = message.card
        body = self._board.body(message.card, message.rest)
        del message  # it may be large
        order = self._decode_order(body)
        self._suit, self._most_held = order.suit, order.most_held
        self._rings, self.group = order.rings, order.group
        return order

    def finish(self, outcome: Outcome, page: Page) -> None:
        """Hands in a task's outcome, once the gate has rested. It may take the next task."""
        if not self._home:  # a child of the task's has returned from it
            os._exit(0)
        held = self._total(ctypes.byref(page), 0)
        body = self._encode((outcome, held, page.peak, page.free_heap, time.time()))
        is_plain = type(outcome) is Result and not (outcome.tainted or outcome.keeps)
        is_plain = is_plain and held - page.free_heap <= self._most_held
        board, suit = self._board, self._suit if is_plain and not self.has_left_slot else 0
        self.has_left_slot = False
        with self.lock:
            taken = self._go_on(
                board.address, self._home, self._card, body, len(body), suit, self._sent
            )
            if not taken:
                body = body[BODY_BYTES:]
                return self.send(Rested(self._card, body))
        self._card = taken >> 16
        start = self._card * CARD_BYTES + HEADER_BYTES
        self._taken = board.bytes[start : start + (taken >> 1 & 0x7FFF)]
        page.refused = page.peak = page.waited = page.stage = page.cleared = 0
        page.in_task = 1
        if taken & 1 or self._rings or page.dozing:
            self.send(Ring())

    def send(self, message: FromSlot) -> None:
        body = self._encode(message)
        with self.lock:
            self._sent = (self._sent + (type(message) not in UNORDERED)) % (1 << 32)
            self._transfer(os.writev, len(body).to_bytes(4, "little") + body)

    def receive(self) -> ToSlot:
        self._readable.poll()  # a blocked read would also be woken as the worker takes our message
        size = int.from_bytes(self._transfer(os.readv, bytearray(4)), "little")
        return self._decode(self._transfer(os.readv, bytearray(size)))

    def exchange(self, message: FromSlot) -> ToSlot:
        with self.lock:
            self.send(message)
            return self.receive()

    def _transfer(self, call: Callable[[int, list[Any]], int], data: Any) -> memoryview:
        """Reads or writes all of it."""
        whole = rest = memoryview(data)
        while rest:
            try:
                count = call(self._descriptor, [rest])
            except BlockingIOError:  # user code has changed its flags
                os.set_blocking(self._descriptor, True)
                continue
            except ConnectionError:
                count = 0
            if not count:
                os._exit(0)
            rest = rest[count:]
        return whole

    def _disown(self) -> None:
        self.lock = RLock()
        self.task = self._taken = None
        self._sent = self._home = 0
