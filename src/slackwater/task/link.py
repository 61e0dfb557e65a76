"""The task process's end of its blocking link to the worker."""

from __future__ import annotations

import os
import select
from _thread import RLock
from collections.abc import Callable
from typing import Any

import msgspec

from slackwater.protocol.slots import FromSlot, ToSlot


class Link:
    """Any thread may use it while it holds `lock`. If the worker goes, the process ends."""

    def __init__(self, descriptor: int) -> None:
        os.set_blocking(descriptor, True)
        self.lock = RLock()
        self.task: int | None = None  # the running task's key; the worker listens only then
        self.seconds_waited = 0.0  # by that task, for what similar ones won't wait for
        self._descriptor = descriptor
        self._readable = select.poll()
        self._readable.register(descriptor, select.POLLIN)
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode: Callable[[memoryview], ToSlot] = msgspec.msgpack.Decoder(ToSlot).decode
        os.register_at_fork(after_in_child=self._disown)

    def send(self, message: FromSlot) -> None:
        body = self._encode(message)
        with self.lock:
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
        self.task = None
