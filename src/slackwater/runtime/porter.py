"""A worker's or a scheduler's end of its porter: see `porter_process`."""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator

import xxhash
from msgspec.msgpack import decode

from slackwater.config.limits import MIB
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.protocol.base import as_checksum
from slackwater.protocol.store import Errand, Object, Range
from slackwater.runtime import porter_process
from slackwater.runtime.measures import anonymous_memory
from slackwater.runtime.porter_process import DAMAGED, LENGTH_BYTES, PART_BYTES, Reply, framed

HUNG_SECONDS = 30.0  # for one part, after which the porter is replaced


class StoreError(OSError):
    """Its text is fit for logs."""

    @property
    def differs(self) -> bool:
        """The store answered, and does not have what was expected."""
        return str(self) in (porter_process.MISSING, DAMAGED, porter_process.LATER)


class Lane:
    """The link for one request."""

    def __init__(self, link: socket.socket, hung: Callable[[], None], closed: Callable[[], None]):
        self._link = link
        self._hung, self._closed = hung, closed
        self._loop = asyncio.get_running_loop()

    def close(self) -> None:
        if self._link.fileno() >= 0:
            self._link.close()
            self._closed()

    async def send(self, data: memoryview) -> None:
        try:
            for start in range(0, len(data), MIB):
                await self._in_time(self._loop.sock_sendall(self._link, data[start : start + MIB]))
        except ConnectionError:
            await self.reply()  # which says why it hung up
            raise

    async def fill(self, view: memoryview) -> None:
        while view:
            if not (count := await self._in_time(self._loop.sock_recv_into(self._link, view))):
                raise StoreError("the process that talks to it has ended")
            view = view[count:]

    async def reply(self) -> int:
        """Waits until the request is done. Returns how many bytes follow."""
        while True:
            await self.fill(length := memoryview(bytearray(LENGTH_BYTES)))
            await self.fill(body := memoryview(bytearray(int.from_bytes(length))))
            if (reply := decode(body, type=Reply)).error:
                raise StoreError(reply.error)
            if reply.is_last:
                return reply.follows

    async def _in_time(self, step: Awaitable[int | None]) -> int | None:
        try:
            async with asyncio.timeout(HUNG_SECONDS):
                return await step
        except TimeoutError:
            self._hung()
            raise StoreError(f"it did not answer for {HUNG_SECONDS:g} s") from None


class Porter:
    """Starts the process when it is first needed, and again if it has ended or hung.

    At most `lanes` requests are under way, and `width` of them for the parts of one object.
    """

    def __init__(self, url: str, lanes: int, width: int = 0) -> None:
        self.url = url
        self.lanes, self._width = lanes, width or lanes
        self._turns = asyncio.Semaphore(lanes)
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    @property
    def resident(self) -> int:
        return anonymous_memory(self._running[0].pid) if self._running else 0

    async def do(self, errand: Errand) -> None:
        """Any errand that takes and gives no bytes."""
        if errand.object is None:
            with contextlib.closing(await self._open(errand)) as lane:
                await lane.reply()
        elif errand.verb == "check":
            async for _ in self.stream(errand.object):
                pass
        else:
            await self._each(_parts(errand.verb, errand.object), lambda lane, _: lane.reply())

    async def write(
        self,
        wanted: Object,
        pieces: AsyncGenerator[memoryview, None],
        written: set[int],
        on_part: Callable[[int], None] = lambda _: None,
    ) -> None:
        """Writes and reads back each part that is not in `written`, and adds it to those."""
        digest, piece = xxhash.xxh3_64(), memoryview(b"")
        position = 0

        async def pass_up_to(end: int, lane: Lane | None = None) -> None:
            nonlocal piece, position
            while position < min(end, wanted.size):
                piece = piece or await anext(pieces)
                size = min(len(piece), end - position, MIB)
                digest.update(piece[:size])
                await (lane.send(piece[:size]) if lane else asyncio.sleep(0))
                piece, position = piece[size:], position + size

        async def send(lane: Lane, part: int) -> None:
            await pass_up_to(part * PART_BYTES)
            await pass_up_to((part + 1) * PART_BYTES, lane)

        async def finish(lane: Lane, part: int) -> None:
            await lane.reply()
            written.add(part)
            on_part(part)

        left = [each for each in _parts("write", wanted) if each.part not in written]
        await self._each(left, finish, send)
        await pass_up_to(wanted.size)
        if as_checksum(digest.intdigest()) != wanted.checksum:
            raise StoreError(DAMAGED)

    async def read_into(self, wanted: Object, view: memoryview) -> None:
        async def finish(lane: Lane, part: int) -> None:
            start = part * PART_BYTES
            await lane.fill(view[start : start + await lane.reply()])

        await self._each(_parts("read", wanted), finish)
        digest = xxhash.xxh3_64()
        for start in range(0, len(view), PART_BYTES):
            digest.update(view[start : start + PART_BYTES])
            await asyncio.sleep(0)
        if as_checksum(digest.intdigest()) != wanted.checksum:
            raise StoreError(DAMAGED)

    async def read_ranges(self, ranges: list[Range], views: list[memoryview]) -> None:
        """Of at most PART_BYTES in all. Nothing checks their bytes."""
        with contextlib.closing(await self._open(Errand("read", ranges=ranges))) as lane:
            await lane.reply()
            for view in views:
                await lane.fill(view)

    async def stream(self, wanted: Object) -> AsyncGenerator[memoryview, None]:
        """Reads ahead on free lanes. Raises before the last piece, unless all are right."""
        buffer, digest = memoryview(bytearray(min(wanted.size, MIB))), xxhash.xxh3_64()
        parts, lanes, left = deque(_parts("read", wanted)), deque[Lane](), wanted.size
        try:
            while left:
                # It waits for a turn only while it holds none, or two readers could deadlock.
                while parts and len(lanes) < (1 if self._turns.locked() else self._width):
                    lanes.append(await self._open(parts.popleft()))
                size = await lanes[0].reply()
                for start in range(0, size, MIB):
                    await lanes[0].fill(piece := buffer[: size - start])
                    digest.update(piece)
                    left -= len(piece)
                    if not left and as_checksum(digest.intdigest()) != wanted.checksum:
                        raise StoreError(DAMAGED)
                    yield piece
                lanes.popleft().close()
                await asyncio.sleep(0)
        finally:
            for lane in lanes:
                lane.close()

    async def _each(
        self,
        parts: Iterable[Errand],
        finish: Callable[[Lane, int], Awaitable[object]],
        begin: Callable[[Lane, int], Awaitable[None]] | None = None,
    ) -> None:
        """Begins them in order, and finishes them side by side. After a failure it begins no more,
        and raises once the others have ended."""
        running: set[asyncio.Task[None]] = set()
        errors: list[OSError] = []

        async def conclude(lane: Lane, part: int) -> None:
            try:
                await finish(lane, part)
            except OSError as error:
                errors.append(error)

        def start(lane: Lane, part: int) -> None:
            running.add(task := asyncio.create_task(conclude(lane, part)))
            task.add_done_callback(running.discard)
            task.add_done_callback(lambda _: lane.close())

        try:
            for errand in parts:
                if len(running) >= self._width:
                    await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                if errors:
                    break
                with contextlib.ExitStack() as unless_started:
                    unless_started.callback((lane := await self._open(errand)).close)
                    if begin:
                        await begin(lane, errand.part)
                    start(lane, errand.part)
                    unless_started.pop_all()
            await asyncio.gather(*running)
        finally:
            for task in running:
                task.cancel()
        if errors:
            raise errors[0]

    async def _open(self, errand: Errand) -> Lane:
        def hung() -> None:
            if self._running is running:
                self.close()

        await self._turns.acquire()
        with contextlib.ExitStack() as unless_open:
            unless_open.callback(self._turns.release)
            ours, theirs = socket.socketpair()
            unless_open.callback(ours.close)
            with theirs:
                socket.send_fds((running := self._start())[1], [b"."], [theirs.fileno()])
            ours.sendall(framed(errand))
            ours.setblocking(False)
            unless_open.pop_all()
        return Lane(ours, hung, self._turns.release)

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
                    [sys.executable, "-Pm", porter_process.__name__, self.url, str(self.lanes)],
                    stdin=theirs.fileno(),
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,  # a library's log may have credentials in it
                    env=environment,
                )
            self._running = process, ours
        return self._running


def _parts(verb: str, wanted: Object) -> Iterator[Errand]:
    return (Errand(verb, wanted, part=part) for part in range(-(-wanted.size // PART_BYTES)))


def reason(error: OSError) -> str:
    return str(error) if isinstance(error, StoreError) else error.strerror or type(error).__name__
