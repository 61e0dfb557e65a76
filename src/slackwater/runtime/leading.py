"""A leader's duties: keeping its lease, and shipping its state folder to standbys."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB
from slackwater.core.scheduler.succession import BEAT_SECONDS, Term
from slackwater.core.state.stored import Head, Row, Shelf, decode
from slackwater.net.channel import Channel
from slackwater.protocol.base import Ping
from slackwater.protocol.standby import Commit, Delete, Follow, FromStandby, Has, Rows, Stored
from slackwater.protocol.transfers import Put
from slackwater.protocol.views import Standbys
from slackwater.runtime.etcd import Etcd
from slackwater.runtime.journal import Journal

log = logging.getLogger(__name__)

PAGE_BYTES = MIB
PAGE_ROWS = 1_000
PAGE_KEYS = 20_000
MOST_QUEUED_BYTES = 1024 * MIB  # for one standby, which otherwise starts again from a snapshot
HUNG_SECONDS = 60.0  # without a turn of the loop, after which the lease is left to run out
HEALTH_SECONDS = 2.0
COMPACT_SECONDS = 600.0  # etcd keeps every mark until it is told not to

_FROM_STANDBY: Decoder[FromStandby] = Decoder(FromStandby)
_Item = tuple[int, list[Row]] | int | Delete | Ping  # a write, or a literal's key


class Deposed(Exception):
    """This scheduler must start again, as a standby."""


class _Outbox(asyncio.Queue[_Item]):
    size = 0  # bytes of rows


class Leading:
    """Stands between the scheduler and its journal, and calls `confirm` in the journal's place."""

    def __init__(
        self,
        address: str,
        etcd: Etcd,
        journal: Journal,
        term: Term,
        lease: int,
        began: int,
        stop: Callable[[Exception], None],
    ) -> None:
        self.confirm: Callable[[int], None] = lambda number: None
        self.address = address
        self._etcd = etcd.copy().copy
        self._journal = journal
        self._term = term
        self._lease, self._began, self._revision = lease, began, began
        self._stop = stop
        self._loop = asyncio.get_running_loop()
        self._outboxes: dict[Channel, _Outbox] = {}
        self._moved = asyncio.Event()
        self._closed = threading.Event()
        self._confirmed = 0
        self._unhealthy: list[str] = []
        self._beaten = time.monotonic()
        journal.literals.watcher = lambda keys, stored: self._loop.call_soon_threadsafe(
            self._literals_changed, keys, stored
        )
        # Threads, so that a long turn of the loop, such as a recovery, does not cost the lease.
        for duty in (self._renew, self._look_after_etcd):
            threading.Thread(target=duty, name="etcd", daemon=True).start()
        self._duties = asyncio.gather(self._mark(), self._beat())
        self._duties.add_done_callback(self._duties_ended)

    def stop_marking(self) -> None:
        """Comes before the standbys' links close, or a last write would leave them behind."""
        self._closed.set()
        self._duties.cancel()

    def close(self) -> None:
        """Gives up the lease, so that a standby need not wait for it to run out."""
        self.stop_marking()
        with contextlib.closing(self._etcd()) as etcd, contextlib.suppress(OSError):
            etcd.resign(self._lease)

    def _duties_ended(self, duties: asyncio.Future[Any]) -> None:
        if not duties.cancelled() and isinstance(error := duties.exception(), Exception):
            self._stop(error)

    @property
    def is_certain(self) -> bool:
        return self._term.is_certain(time.monotonic())

    def view(self) -> Standbys:
        view = self._term.view()
        view.etcd_down = self._unhealthy
        return view

    def write(self, number: int, rows: list[Row]) -> None:
        rows = self._term.with_head(number, rows)
        self._journal.write(rows, partial(self._stored, number))
        for channel, outbox in self._outboxes.items():
            outbox.put_nowait((number, rows))
            outbox.size += _size(rows)
            if outbox.size > MOST_QUEUED_BYTES:
                channel.abort()

    async def serve(self, channel: Channel) -> None:
        theirs: set[int] = set()
        while isinstance(hello := await channel.receive(_FROM_STANDBY), Has):
            theirs.update(hello.keys)
        if not isinstance(hello, Follow):
            return

        def hear(message: FromStandby) -> None:
            if isinstance(message, Stored):
                self._term.heard(channel, message.number)
                self._moved.set()

        self._term.joined(channel, hello.address)
        outbox = self._outboxes[channel] = _Outbox()
        shipping = asyncio.create_task(self._ship(channel, outbox, theirs))
        try:
            await channel.pump(_FROM_STANDBY, hear)
        finally:
            shipping.cancel()
            del self._outboxes[channel]
            self._term.left(channel)
            self._moved.set()
            if not self._closed.is_set():
                log.warning("the standby at %s has left", hello.address)

    async def _ship(self, channel: Channel, outbox: _Outbox, theirs: set[int]) -> None:
        try:
            included = await self._ship_snapshot(channel, theirs)
            while True:
                match await outbox.get():
                    case int(key):
                        await self._ship_literal(channel, key)
                    case (number, rows):
                        outbox.size -= _size(rows)
                        if number > included:
                            await _ship_rows(channel, rows)
                            channel.send(Commit(number))
                    case message:
                        channel.send(message)
        except OSError:
            pass
        finally:
            channel.abort()

    async def _ship_snapshot(self, channel: Channel, theirs: set[int]) -> int:
        """Returns the number of the last write in it. The outbox has all from that one on."""
        flushed, head = asyncio.Event(), Head()
        self._journal.write([], flushed.set)
        await flushed.wait()

        def rows() -> Iterator[Row]:
            nonlocal head
            for row in self._journal.load():  # on the loop: a thread waits for the GIL at each row
                if row[0] == Shelf.HEAD:
                    head = decode(*row).value
                yield row

        await _ship_rows(channel, rows())
        ours = self._journal.literals.stored()
        for key in ours:
            if key not in theirs:
                await self._ship_literal(channel, key)
        channel.send(Commit(head.position, replaces_all=True))
        for page in pages(sorted(theirs.difference(ours))):
            channel.send(Delete(page))
        return head.position

    async def _ship_literal(self, channel: Channel, key: int) -> None:
        if file := self._journal.literals.open(key):  # or else its release is already marked
            with file:
                channel.send(Put(key, os.fstat(file.fileno()).st_size, 0))
                while piece := await asyncio.to_thread(file.read, 4 * PAGE_BYTES):
                    await channel.send_bytes(memoryview(piece))
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _literals_changed(self, keys: list[int], stored: bool) -> None:
        items: list[_Item] = [*keys] if stored else [*map(Delete, pages(keys))]
        for outbox in self._outboxes.values():
            for item in items:
                outbox.put_nowait(item)

    def _stored(self, number: int) -> None:
        self._term.stored(number)
        self._moved.set()

    async def _mark(self) -> None:
        with contextlib.closing(self._etcd()) as etcd:
            while True:
                self._moved.clear()
                if (head := self._term.next_mark()) is None:
                    await self._moved.wait()
                    continue
                while (revision := await asyncio.to_thread(self._try_mark, etcd, head)) is None:
                    await asyncio.sleep(BEAT_SECONDS)
                if not revision:
                    return self._stop(Deposed("etcd has another leader, or none"))
                self._revision = revision
                self._term.marked()
                self._confirm()

    def _try_mark(self, etcd: Etcd, head: Head) -> int | None:
        try:
            return etcd.mark(self._began, head)
        except OSError:
            return None

    def _confirm(self) -> None:
        if (number := self._term.confirmed(time.monotonic())) > self._confirmed:
            self._confirmed = number
            self.confirm(number)

    async def _beat(self) -> None:
        while True:
            self._beaten = time.monotonic()
            if self._term.is_over(self._beaten):
                return self._stop(Deposed("its lease could not be renewed in etcd"))
            if self._term.is_outrun():
                return self._stop(Deposed("its disk is stuck, and a standby's is not"))
            silent = self._term.beat(self._beaten)
            for channel, outbox in self._outboxes.items():
                if channel in silent:
                    channel.abort()
                elif outbox.empty():
                    outbox.put_nowait(Ping())
            self._moved.set()
            self._confirm()
            await asyncio.sleep(BEAT_SECONDS)

    def _renew(self) -> None:
        with contextlib.closing(self._etcd()) as etcd:
            while not self._closed.wait(BEAT_SECONDS):
                asked_at = time.monotonic()
                if asked_at - self._beaten > HUNG_SECONDS and self._confirmed:
                    continue
                with contextlib.suppress(OSError, RuntimeError):  # the loop may have closed
                    if etcd.renew(self._lease):
                        self._term.renewed(asked_at)
                    else:
                        self._loop.call_soon_threadsafe(self._stop, Deposed("its lease ran out"))

    def _look_after_etcd(self) -> None:
        with contextlib.closing(self._etcd()) as etcd:
            old_revision, since = self._revision, time.monotonic()
            while not self._closed.wait(HEALTH_SECONDS):
                self._unhealthy = etcd.unhealthy()
                if time.monotonic() - since > COMPACT_SECONDS:
                    with contextlib.suppress(OSError):  # someone else may have done it
                        etcd.compact(old_revision)
                    old_revision, since = self._revision, time.monotonic()


def pages(keys: list[int]) -> Iterator[list[int]]:
    return (keys[at : at + PAGE_KEYS] for at in range(0, len(keys), PAGE_KEYS))


def _size(rows: list[Row]) -> int:
    return sum(len(blob or b"") for _, _, blob in rows)


async def _ship_rows(channel: Channel, rows: Iterable[Row]) -> None:
    page: list[Row] = []
    size = 0
    for row in rows:
        page.append(row)
        size += len(row[2] or b"")
        if size >= PAGE_BYTES or len(page) >= PAGE_ROWS:
            channel.send(Rows(page))
            page, size = [], 0
            await channel.drain()
            await asyncio.sleep(0)
    channel.send(Rows(page))
