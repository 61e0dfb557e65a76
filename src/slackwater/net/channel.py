"""One connection, carrying frames (a 4-byte little-endian length, then msgpack) and raw bytes."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import socket
import struct
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Protocol, TypeVar, cast

import msgspec

from slackwater.config.limits import KIB, MAX_FRAME_BYTES, STALL_SECONDS
from slackwater.net import tcp
from slackwater.net.bulk import STEP_BYTES, Seen, Threads, Turn
from slackwater.net.stalls import StallWatch
from slackwater.net.tls import TlsLayer, TlsSession

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)
log = logging.getLogger(__name__)

BUFFER_BYTES = 4 * KIB  # a larger frame gets a buffer of its own, freed once it is decoded
_WAITING_BYTES = 64 * KIB  # of frames that a watcher has yet to take, before reading pauses
_WAKING_BYTES = 16 * KIB  # that the loop takes of a large transfer, before a thread goes on

_LENGTH = struct.Struct("<I")
_HEADER = _LENGTH.size
_INCOMPLETE: Any = object()
_encode = msgspec.msgpack.Encoder().encode


def _ignore(_: int) -> None:
    pass


def framed(message: object) -> memoryview:
    """For `send_bytes`, so that it leaves in one write with the bytes that it announces."""
    return memoryview(_LENGTH.pack(len(payload := _encode(message))) + payload)


class Decoder(Protocol[T_co]):
    def decode(self, frame: memoryview, /) -> T_co: ...


class Channel(asyncio.BufferedProtocol):
    """One task at a time may read, and nothing else may be sent during `send_bytes`.

    The read buffer is reused, so decoded types must not borrow from it (`Raw`, `memoryview`).
    A raw transfer that fails or is cancelled aborts the channel: the stream has lost its place.
    """

    _transport: asyncio.Transport
    descriptor: int

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.address = ""  # that was dialled, if this end did that
        self.peer_host = ""
        self.local_host = ""
        self.token = ""  # that the peer proved, at the listening end
        self.ticket = 0  # of that token, or 0 if it is the listener's own
        self.reused = False  # taken from a pool, so the peer may be closing it as idle right now
        self.has_received = False  # whether `receive` has ever returned a frame
        self.last_heard = self._loop.time()
        self.count_sent: Callable[[int], None] = _ignore  # as `send_bytes` gets on, on any thread
        self.threads: Threads | None = None  # for large raw transfers
        self._tls: TlsLayer | None = None
        self._failure: OSError | None = None
        self._buffer = self._small_buffer = memoryview(bytearray(BUFFER_BYTES))
        self._start = self._end = 0  # the unread part of the buffer
        self._paused = False
        self._target: memoryview | None = None
        self._filled = 0
        self._arrived: Callable[[], None] | None = None
        self._handler_error: Exception | None = None
        self._awaiting_frame_since: float | None = None
        self._reader: asyncio.Future[None] | None = None
        self._writers: list[asyncio.Future[None]] = []
        self._linger: StallWatch | None = None

    @property
    def closed(self) -> bool:
        return self._failure is not None or self._transport.is_closing()

    @property
    def encrypted(self) -> bool:
        return self._tls is not None

    @property
    def unsent(self) -> int:
        return self._transport.get_write_buffer_size()

    @property
    def idle_since(self) -> float | None:
        """When `receive` began to wait, if it still does and no byte is buffered either way."""
        if self._start < self._end or self.closed or self.unsent:
            return None
        return self._awaiting_frame_since

    @property
    def round_trip(self) -> float:
        """The longest that the kernel expects one to take, in seconds. 0 once it is closed."""
        return self._tcp_info().round_trip

    @property
    def mended_losses(self) -> int:
        """Packets that were lost, and arrived when sent again. 0 while any is on its way."""
        return self._tcp_info().mended_losses

    @property
    def peer_is_there(self) -> bool:
        """Whether its machine acknowledges what is sent, as it does while the process is busy."""
        return not self.closed and self._tcp_info().is_answered

    def _tcp_info(self) -> tcp.Info:
        return tcp.Info() if self.closed else tcp.info(self._transport.get_extra_info("socket"))

    def favour(self) -> None:
        """For small frames that must get through a busy network: they pass this machine's queue,
        and a lost one is sent again without backing off. See journal/link-processes.md."""
        if not self.closed:
            tcp.favour(self._transport.get_extra_info("socket"))

    def send(self, message: object) -> None:
        """Encodes and queues one frame. Does nothing once the channel is closed."""
        self.send_encoded(_encode(message))

    def send_encoded(self, payload: bytes) -> None:
        self.write(_LENGTH.pack(len(payload)) + payload)

    def write(self, data: bytes) -> None:
        """Queues raw bytes. Does nothing once the channel is closed."""
        if self._failure is None and not self._transport.is_closing():
            (self._tls or self._transport).write(data)

    async def send_bytes(self, *views: memoryview) -> None:
        """Sends raw bytes. However this ends, nothing refers to the views afterwards."""
        parts = deque(view.cast("B") for view in views if view.nbytes)
        try:
            while parts:
                await self.drain()
                if self.threads and self.threads.should_move(sum(map(len, parts))):
                    left = await self.threads.sending.take_turn(
                        self.descriptor, self._tls, Turn.send, parts, self.count_sent
                    )
                else:
                    left = Turn(self.descriptor, self._tls).send(parts, self.count_sent)
                if left and not self.closed:
                    self._transport.write(left)
                if parts:
                    await asyncio.sleep(0)
                elif not left:
                    return  # the peer may have had it all, and closed, by now
            await self.drain()
        except BaseException as error:
            traceback.clear_frames(error.__traceback__)
            parts.clear()
            self.abort()
            raise

    @contextlib.contextmanager
    def corked(self) -> Iterator[None]:
        """What is written meanwhile leaves in full packets, which cost both ends less."""
        self._raise_if_closed()
        link = self._transport.get_extra_info("socket")
        tcp.cork(link, True)
        try:
            yield
        finally:
            if not self.closed:
                tcp.cork(link, False)

    async def drain(self) -> None:
        """Waits until the kernel has taken all that was sent, under the stall rule."""
        while not self.closed and self.unsent:
            writer = self._loop.create_future()
            self._writers.append(writer)
            watch = StallWatch(STALL_SECONDS, self._unacknowledged, self._stall)
            try:
                await writer
            finally:
                watch.cancel()
                self._writers.remove(writer)
        self._raise_if_closed()

    def _unacknowledged(self) -> int:
        # The kernel's queue counts: on a slow link it takes seconds to make room for a write.
        try:
            return self.unsent + tcp.queued(self.descriptor)
        except OSError:
            return 0

    async def receive(self, decoder: Decoder[T], limit: int = MAX_FRAME_BYTES) -> T:
        """Returns the next frame, however long it takes. Cancelling this loses nothing."""
        while (message := self._take_frame(decoder, limit)) is _INCOMPLETE:
            self._awaiting_frame_since = self._loop.time()
            await self._wait_for_bytes()
        self.has_received = True
        self._resume_reading()  # so that a close is noticed while the channel sits in a pool
        return message

    async def pump(
        self, decoder: Decoder[T], handle: Callable[[T], None], limit: int = MAX_FRAME_BYTES
    ) -> None:
        """Calls `handle` with each frame until the link closes or sends garbage."""

        def deliver() -> None:
            for message in self.frames(decoder, limit):
                handle(message)

        await self.watch(deliver)

    async def watch(self, arrived: Callable[[], None]) -> None:
        """Calls `arrived` as bytes come, until the link closes. They wait here for `frames`."""
        self._arrived = arrived
        try:
            self._announce(arrived)
            while self._failure is None:
                await self._wait_for_bytes()
        except OSError:
            pass  # the link closed
        finally:
            self._arrived = None
        if self._handler_error is not None:
            raise self._handler_error

    def frames(self, decoder: Decoder[T], limit: int = MAX_FRAME_BYTES) -> Iterator[T]:
        """The whole frames that have arrived. Garbage closes the link."""
        while self._start < self._end:
            try:
                message = self._take_frame(decoder, limit)
            except ConnectionError:
                return
            if message is _INCOMPLETE:
                break
            yield message
        if self._paused:
            self._resume_reading()

    async def receive_into(self, view: memoryview, seen: Seen = _ignore) -> None:
        """Fills `view` with raw bytes. However this ends, nothing refers to it afterwards."""
        watch = StallWatch(STALL_SECONDS, lambda: self._filled, self._stall)
        try:
            await self._fill(view, seen)
        finally:
            watch.cancel()

    async def receive_exactly(self, size: int) -> bytes:
        """Returns a few raw bytes, however long they take."""
        data = bytearray(size)
        await self._fill(memoryview(data))
        return bytes(data)

    async def _fill(self, view: memoryview, seen: Seen = _ignore) -> None:
        try:
            with view.cast("B") as target:
                self._filled = 0
                self._take_unread(target)
                while left := len(target) - self._filled:
                    if (threads := self.threads) and not threads.should_move(left):
                        threads = None
                    if threads:
                        await self._take_turn(threads, target, seen)
                    with target[
                        : self._filled + (_WAKING_BYTES if threads else STEP_BYTES)
                    ] as part:
                        await self._wait_to_fill(part)
                    self._take_unread(target)
                    if not threads and self._filled < len(target):
                        seen(self._filled)
                seen(len(target))
            self._resume_reading()
        except BaseException:
            self._target = None
            self.abort()
            raise

    def _take_unread(self, target: memoryview) -> None:
        size = min(len(target) - self._filled, self._end - self._start)
        target[self._filled : self._filled + size] = self._buffer[self._start : self._start + size]
        self._start, self._filled = self._start + size, self._filled + size
        self._make_room(_HEADER)

    async def _wait_to_fill(self, target: memoryview) -> None:
        while self._filled < len(target):
            self._target = target
            await self._wait_for_bytes()

    async def _take_turn(self, threads: Threads, target: memoryview, seen: Seen) -> None:
        self._raise_if_closed()
        if not self._paused:
            self._paused = True
            (self._tls or self._transport).pause_reading()
        filled = await threads.receiving.take_turn(
            self.descriptor, self._tls, Turn.receive, target, self._filled, seen
        )
        if filled > self._filled:
            self._filled, self.last_heard = filled, self._loop.time()

    def _take_frame(self, decoder: Decoder[T], limit: int) -> T:
        """Returns the next frame or, with room made for the rest of it, `_INCOMPLETE`."""
        start, size = self._start + _HEADER, 0
        if start <= self._end:
            (size,) = _LENGTH.unpack_from(self._buffer, self._start)
            if size > limit:
                raise self._garbage(f"a frame of {size} bytes, past the limit of {limit}")
        end = start + size
        if end > self._end:
            self._make_room(_HEADER + size)
            return _INCOMPLETE  # type: ignore[no-any-return]
        try:
            message = decoder.decode(self._buffer[start:end])
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise self._garbage(f"a frame that can't be decoded: {error!r:.200}") from None
        if end == self._end:
            self._buffer, self._start, self._end = self._small_buffer, 0, 0
        else:
            self._start = end
        return message

    def _announce(self, arrived: Callable[[], None]) -> None:
        try:
            arrived()
        except Exception as error:
            self._handler_error = error
            self.abort()

    def _make_room(self, size: int) -> None:
        """Moves the unread bytes to the front of a buffer of at least `size` bytes."""
        if self._start == 0 and size <= len(self._buffer):
            return
        unread = self._buffer[self._start : self._end]
        size = max(size, len(unread))
        self._buffer = self._small_buffer if size <= BUFFER_BYTES else memoryview(bytearray(size))
        self._buffer[: len(unread)] = unread
        self._start, self._end = 0, len(unread)

    async def _wait_for_bytes(self) -> None:
        assert self._reader is None, "two tasks are reading one channel"
        self._reader = self._loop.create_future()
        try:
            self._raise_if_failed()
            self._resume_reading()
            await self._reader
        finally:
            self._reader = self._awaiting_frame_since = None

    def _resume_reading(self) -> None:
        if self._paused and self._end < len(self._buffer) and not self.closed:
            self._paused = False
            (self._tls or self._transport).resume_reading()

    async def start_tls(self, session: TlsSession) -> None:
        """Encrypts all that follows. The peer must not have sent its first TLS bytes yet."""
        self._raise_if_closed()
        if self._start < self._end:
            raise ConnectionError(f"{self.peer_host} spoke out of turn")
        self._tls = TlsLayer(self._transport, self, session)
        await self._tls.handshake()
        self._raise_if_closed()

    def close(self) -> None:
        """Closes once all is sent, or once the peer has stopped taking it."""
        self._drop_unread()
        self._close(ConnectionError(f"the link to {self._peer} was closed"))

    def abort(self) -> None:
        self._abort(ConnectionAbortedError(f"the link to {self._peer} was aborted"))

    def _close(self, failure: OSError) -> None:
        self._fail(failure)
        if not self._transport.is_closing():
            if self.unsent:
                self._linger = StallWatch(STALL_SECONDS, self._unacknowledged, self.abort)
            self._transport.close()

    def _abort(self, failure: OSError) -> None:
        self._drop_unread()
        self._fail(failure)
        self._transport.abort()

    def _stall(self) -> None:
        self._abort(TimeoutError(f"no byte moved to or from {self._peer} for {STALL_SECONDS:g} s"))

    def _garbage(self, what: str) -> ConnectionError:
        failure = ConnectionError(f"{self._peer} sent {what}")
        log.warning("closing a link: %s", failure)
        self._abort(failure)
        return failure

    def _drop_unread(self) -> None:
        self._buffer, self._start, self._end = self._small_buffer, 0, 0

    def _fail(self, failure: OSError) -> None:
        self._failure = self._failure or failure
        _wake(self._reader)
        self.resume_writing()

    def _raise_if_failed(self) -> None:
        if self._failure is not None:
            # A fresh one, or its traceback would keep callers' views alive along with the channel.
            raise type(self._failure)(*self._failure.args)

    def _raise_if_closed(self) -> None:
        self._raise_if_failed()
        if self.closed:
            raise ConnectionError(f"the link to {self._peer} was lost")

    @property
    def _peer(self) -> str:
        return self.peer_host or "a local process"

    # The transport's callbacks.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)  # uvloop sets TCP_NODELAY
        self._transport.set_write_buffer_limits(0)  # `resume_writing` then means "all is sent"
        self.descriptor = transport.get_extra_info("socket").fileno()
        self.peer_host = _host_of(transport.get_extra_info("peername"))
        self.local_host = _host_of(transport.get_extra_info("sockname"))

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._target is not None:
            return self._target[self._filled :]
        return self._buffer[self._end :]

    def buffer_updated(self, nbytes: int) -> None:
        self.last_heard = self._loop.time()
        if self._target is not None:
            self._filled += nbytes
            if self._filled == len(self._target):
                self._target = None
                _wake(self._reader)
            return
        self._end += nbytes
        if self._arrived is None:
            _wake(self._reader)
        else:
            self._announce(self._arrived)
            if self._end == len(self._buffer) < _WAITING_BYTES:
                self._make_room(_WAITING_BYTES)
        if self._end == len(self._buffer):
            self._paused = True
            (self._tls or self._transport).pause_reading()

    def resume_writing(self) -> None:
        for writer in self._writers:
            _wake(writer)

    def eof_received(self) -> None:
        self._close(ConnectionError(f"{self._peer} closed the link"))

    def connection_lost(self, exc: Exception | None) -> None:
        if self._linger is not None:
            self._linger.cancel()
        self._fail(ConnectionError(f"the link to {self._peer} was lost: {exc or 'closed'}"))


def _wake(waiter: asyncio.Future[None] | None) -> None:
    if waiter is not None and not waiter.done():
        waiter.set_result(None)


def _host_of(address: object) -> str:
    return str(address[0]).removeprefix("::ffff:") if isinstance(address, tuple) else ""


async def wrap(sock: socket.socket) -> Channel:
    """Takes over a connected socket, with no proof asked of its peer."""
    _, channel = await asyncio.get_running_loop().connect_accepted_socket(Channel, sock)
    return channel
