"""The task process's end of its blocking link to the worker."""

from __future__ import annotations

import os
import select
import time
from _thread import RLock
from collections.abc import Callable

import msgspec

from slackwater.protocol.slots import FromSlot, Granted, ToSlot


class Link:
    """Any thread may use it while it holds `lock`. If the worker goes, the process ends."""

    def __init__(self, descriptor: int) -> None:
        os.set_blocking(descriptor, True)
        self.lock = RLock()
        self.task: int | None = None  # the running task's key; the worker listens only then
        self.seconds_waited = 0.0
        self._descriptor = descriptor
        self._readable = select.poll()
        self._readable.register(descriptor, select.POLLIN)
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode: Callable[[bytearray], ToSlot] = msgspec.msgpack.Decoder(ToSlot).decode
        os.register_at_fork(after_in_child=self._disown)

    def send(self, message: FromSlot) -> None:
        body = self._encode(message)
        frame = len(body).to_bytes(4, "little") + body
        with self.lock:
            try:
                while frame:
                    frame = frame[os.write(self._descriptor, frame) :]
            except ConnectionError:
                os._exit(0)

    def receive(self) -> ToSlot:
        self._readable.poll()  # a blocked read would also be woken as the worker takes our message
        size = int.from_bytes(self._read(4), "little")
        return self._decode(self._read(size))

    def exchange(self, message: FromSlot) -> ToSlot:
        with self.lock:
            self.send(message)
            return self.receive()

    def ask(self, need: FromSlot) -> Granted:
        started = time.perf_counter()
        answer = self.exchange(need)
        if not isinstance(answer, Granted):
            raise RuntimeError(f"the worker answered {need} with {type(answer).__name__}")
        self.seconds_waited += time.perf_counter() - started
        return answer

    def _read(self, size: int) -> bytearray:
        data = bytearray(size)
        rest = memoryview(data)
        while rest:
            try:
                count = os.readv(self._descriptor, [rest])
            except ConnectionError:
                count = 0
            if not count:
                os._exit(0)
            rest = rest[count:]
        return data

    def _disown(self) -> None:
        self.lock = RLock()
        self.task = None
