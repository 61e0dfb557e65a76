"""A worker's or a scheduler's end of its porter: see `porter_process`."""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import AsyncGenerator, AsyncIterator

from msgspec.msgpack import decode

from slackwater.config.limits import MIB
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.protocol.store import Errand, Object
from slackwater.runtime import porter_process
from slackwater.runtime.measures import anonymous_memory
from slackwater.runtime.porter_process import LENGTH_BYTES, Reply, framed

HUNG_SECONDS = 30.0  # for one part, after which the porter is replaced


class StoreError(OSError):
    """Its text is fit for logs."""

    @property
    def differs(self) -> bool:
        """The store answered, and does not have what was expected."""
        return str(self) in (porter_process.MISSING, porter_process.DAMAGED, porter_process.LATER)


class Lane:
    """The link for one request."""

    def __init__(self, link: socket.socket) -> None:
        self.is_over = False
        self._link = link
        self._loop = asyncio.get_running_loop()

    async def send(self, data: memoryview) -> None:
        try:
            for start in range(0, len(data), MIB):
                async with asyncio.timeout(HUNG_SECONDS):
                    await self._loop.sock_sendall(self._link, data[start : start + MIB])
        except ConnectionError:
            await self.reply()  # which says why it hung up
            raise

    async def fill(self, view: memoryview) -> None:
        while view:
            async with asyncio.timeout(HUNG_SECONDS):
                if not (count := await self._loop.sock_recv_into(self._link, view)):
                    raise StoreError("the process that talks to it has ended")
            view = view[count:]

    async def reply(self) -> int:
        """How many bytes follow, or 0 once the request is done."""
        while not self.is_over:
            await self.fill(length := memoryview(bytearray(LENGTH_BYTES)))
            await self.fill(body := memoryview(bytearray(int.from_bytes(length))))
            self.is_over = (reply := decode(body, type=Reply)).is_last
            if reply.error:
                raise StoreError(reply.error)
            if reply.follows:
                return reply.follows
        return 0


class Porter:
    """Starts the process when it is first needed, and again if it has ended or hung."""

    def __init__(self, url: str, lanes: int) -> None:
        self.url = url
        self.turns = asyncio.Semaphore(lanes)  # to be held around any request
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    @property
    def resident(self) -> int:
        return anonymous_memory(self._running[0].pid) if self._running else 0

    @contextlib.asynccontextmanager
    async def request(self, errand: Errand) -> AsyncIterator[Lane]:
        ours, theirs = socket.socketpair()
        with ours:
            with theirs:
                socket.send_fds((running := self._start())[1], [b"."], [theirs.fileno()])
            ours.setblocking(False)
            try:
                await (lane := Lane(ours)).send(memoryview(framed(errand)))
                yield lane
            except TimeoutError:
                if self._running is running:
                    self.close()
                raise StoreError(f"it did not answer for {HUNG_SECONDS:g} s") from None

    async def do(self, errand: Errand) -> None:
        async with self.request(errand) as lane:
            await lane.reply()

    async def stream(self, wanted: Object) -> AsyncGenerator[memoryview, None]:
        """Raises before the last piece, unless all are right."""
        buffer = memoryview(bytearray(min(wanted.size, porter_process.PART_BYTES)))
        async with self.request(Errand("read", wanted)) as lane:
            while size := await lane.reply():
                await lane.fill(buffer[:size])
                yield buffer[:size]

    def close(self) -> None:
        running, self._running = self._running, None
        if running:
            running[0].kill()
            running[1].close()
            with contextlib.suppress(subprocess.TimeoutExpired):  # a dead mount may keep it
                running[0].wait(0.1)

    def _start(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        if self._running is None or self._running[0].poll() is not None:
            self.close()
            ours, theirs = socket.socketpair()
            environment = {k: v for k, v in os.environ.items() if k != TOKEN_VARIABLE}
            # So that a freed part goes back to the system, whichever thread had it.
            environment |= {"MALLOC_ARENA_MAX": "1", "MALLOC_MMAP_THRESHOLD_": str(MIB)}
            with theirs:
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", porter_process.__name__, self.url],
                    stdin=theirs.fileno(),
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,  # a library's log may have credentials in it
                    env=environment,
                )
            self._running = process, ours
        return self._running


def reason(error: OSError) -> str:
    return str(error) if isinstance(error, StoreError) else error.strerror or type(error).__name__
