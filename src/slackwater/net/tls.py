"""TLS 1.3 from the `ssl` module, between a socket's transport and a buffered protocol.

The event loop's own TLS transport keeps hundreds of KiB a connection, and loses what it has
buffered if the peer closes while reading is paused. This one works a record at a time.
"""

from __future__ import annotations

import asyncio
import functools
import hashlib
import os
import ssl
import threading
from typing import cast

from slackwater.config.limits import KIB
from slackwater.system.linux import memfd_create

_RECORD_BYTES = 16 * KIB  # a MemoryBIO never shrinks, so it is given no more than this at once
_LONGEST_RECORD = _RECORD_BYTES + 22  # with its header, type and tag
_READ_BYTES = 128 * KIB  # from the socket, by a thread
_HANDSHAKE_BYTES = 8 * KIB  # several times what an honest peer sends


class Certificate:
    """What a listener presents. Peers trust it because the token's proof covers its digest."""

    def __init__(self, pem: bytes) -> None:
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.minimum_version = ssl.TLSVersion.TLSv1_3
        self.context.num_tickets = 0
        # `ssl` only loads keys from a path, and this key must never reach a disk.
        with open(memfd_create("certificate"), "wb", buffering=0) as file:
            file.write(pem)
            self.context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        text = pem.decode()
        public = text[text.index(ssl.PEM_HEADER) : text.index(ssl.PEM_FOOTER)] + ssl.PEM_FOOTER
        self.digest = hashlib.sha256(ssl.PEM_cert_to_DER_cert(public)).digest()


@functools.cache
def _client_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


class TlsSession:
    """One end of a TLS connection: the server's if it has a certificate."""

    def __init__(self, certificate: Certificate | None = None) -> None:
        self._certificate = certificate
        self.incoming = ssl.MemoryBIO()
        self.outgoing = ssl.MemoryBIO()
        context = certificate.context if certificate else _client_context()
        self.cipher = context.wrap_bio(self.incoming, self.outgoing, certificate is not None)

    def server_digest(self) -> bytes:
        if self._certificate is not None:
            return self._certificate.digest
        presented = self.cipher.getpeercert(binary_form=True)
        if not presented:
            raise ConnectionError("the server presented no certificate")
        return hashlib.sha256(presented).digest()


class TlsLayer(asyncio.Protocol):
    """Takes `inner`'s place on the transport. Frames mark their own ends, so no close_notify."""

    def __init__(
        self, transport: asyncio.Transport, inner: asyncio.BufferedProtocol, session: TlsSession
    ) -> None:
        self._transport = transport
        self._inner = inner
        self._cipher = session.cipher
        self._incoming = session.incoming
        self._outgoing = session.outgoing
        self._backlog = memoryview(b"")  # received, and not yet given to the cipher
        self._lock = threading.RLock()  # on the cipher, since threads use it too: see `bulk`
        self._is_lost = self._paused = False
        self._handshake_budget = _HANDSHAKE_BYTES
        self._shaking = True
        self._settled = asyncio.Event()
        self._error: Exception | None = None
        transport.set_protocol(self)

    async def handshake(self) -> None:
        """Returns when the handshake is done or the connection is lost."""
        self.data_received(b"")
        await self._settled.wait()

    def write(self, data: bytes | memoryview) -> None:
        try:
            self._transport.write(self.seal(data))
        except ConnectionError as error:
            self._abort(error)

    def seal(self, data: bytes | memoryview) -> bytes:
        """The records to send next. For any thread."""
        with self._lock:
            try:
                if self._is_lost:
                    raise ConnectionError("the link was lost")
                if len(data) <= _RECORD_BYTES:
                    self._cipher.write(data)
                    return self._outgoing.read()
                view, records = memoryview(data), []
                for start in range(0, len(view), _RECORD_BYTES):
                    self._cipher.write(view[start : start + _RECORD_BYTES])
                    records.append(self._outgoing.read())
                return b"".join(records)
            except ssl.SSLError as error:
                raise ConnectionError(str(error)) from None

    def readv(self, descriptor: int, rooms: list[memoryview]) -> int:
        """As `os.readv` on a plain link. For any thread, while reading is paused."""
        with self._lock:
            while not self._is_lost:
                if self._backlog or self._incoming.pending or self._cipher.pending():
                    try:
                        filled, ended = self._fill(rooms[0])
                    except ssl.SSLError as error:
                        raise ConnectionError(str(error)) from None
                    if filled or ended:
                        return filled
                self._backlog = memoryview(os.read(descriptor, _READ_BYTES))
                if not self._backlog:
                    break
        return 0

    def pause_reading(self) -> None:
        self._paused = True
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._paused = False
        self._decrypt()
        if not self._paused:
            self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        if self._shaking:
            self._shake(data)
        else:
            self._backlog = memoryview(data)
        if not self._shaking:
            self._decrypt()

    def _shake(self, data: bytes) -> None:
        self._handshake_budget -= len(data)
        if self._handshake_budget < 0:
            self._abort(ConnectionError("the TLS handshake is too long"))
            return
        self._incoming.write(data)
        try:
            self._cipher.do_handshake()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self._abort(error)
            return
        else:
            self._shaking = False
            self._settled.set()
        self._transport.write(self._outgoing.read())

    def _decrypt(self) -> None:
        while not self._paused and not self._transport.is_closing():
            if not (self._backlog or self._incoming.pending or self._cipher.pending()):
                self._backlog = memoryview(b"")  # an empty slice still holds its bytes
                return
            try:
                with self._lock, cast(memoryview, self._inner.get_buffer(-1)) as room:
                    filled, ended = self._fill(room)
            except ssl.SSLError as error:
                self._abort(error)
                return
            if filled:
                self._inner.buffer_updated(filled)
            if ended:
                self._inner.eof_received()

    def _fill(self, room: memoryview) -> tuple[int, bool]:
        """Decrypts all that has come and fits. Returns its length, and whether the peer ended."""
        read, incoming, backlog = self._cipher.read, self._incoming, self._backlog
        filled, size = 0, len(room)
        while filled < size:
            # With a whole record waiting, a read seldom has to raise for more.
            if (wanted := _LONGEST_RECORD - incoming.pending) > 0 and backlog:
                incoming.write(backlog[:wanted])
                self._backlog = backlog = backlog[wanted:]
            try:
                count = cast(int, read(min(size - filled, _RECORD_BYTES), room[filled:]))
            except ssl.SSLWantReadError:
                if backlog:
                    continue
                break
            if not count:
                return filled, True
            filled += count
            if not (backlog or incoming.pending):
                break
        return filled, False

    def _abort(self, error: Exception) -> None:
        self._error = ConnectionError(str(error))
        self._transport.abort()

    def resume_writing(self) -> None:
        self._inner.resume_writing()

    def eof_received(self) -> None:
        self._inner.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._inner.connection_lost(self._error or exc)
        self._settled.set()
        # The channel refers back to this layer: don't leave the buffers to the cycle collector.
        with self._lock:
            self._is_lost = True
        del self._cipher, self._incoming, self._outgoing, self._backlog, self._inner
