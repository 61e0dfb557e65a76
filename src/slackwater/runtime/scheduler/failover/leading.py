"""A leader's duties: keeping its lease, marking its writes, and serving its standbys."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from slackwater.core.scheduler.leadership.roll_call import Heirs, Standing
from slackwater.core.scheduler.leadership.succession import BEAT_SECONDS, LEASE_SECONDS, Term
from slackwater.core.state.stored import Head, Row
from slackwater.net.channel import Channel
from slackwater.protocol.standby import (
    Echo,
    Follow,
    FromStandby,
    Has,
    Marked,
    Parted,
    Peer,
    Piece,
    Stored,
    Vouched,
)
from slackwater.protocol.views import Standbys
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.shipping import Shipping
from slackwater.runtime.scheduler.failover.standing import noting
from slackwater.runtime.scheduler.failover.tethers import restarts
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.spare_rows import SpareRows

log = logging.getLogger(__name__)

HUNG_SECONDS = 60.0  # without a turn of the loop, after which the lease is left to run out
HEALTH_SECONDS = 2.0
UNMARKED_SECONDS = 3.0  # of failed marks, before the log, `status` and clients are told
COMPACT_SECONDS = 600.0  # etcd keeps every mark until it is told not to

_FROM_STANDBY: Decoder[FromStandby] = Decoder(FromStandby)


class Deposed(Exception):
    """This scheduler must start again, as a standby."""


class Leading:
    """Stands between the scheduler and its journal, and calls `confirm` in the journal's place."""

    def __init__(
        self,
        peer: Peer,
        etcd: Etcd,
        journal: Journal,
        spare: SpareRows,
        standing: Standing,
        term: Term,
        lease: int,
        began: int,
        stop: Callable[[Exception], None],
    ) -> None:
        self.confirm: Callable[[int], None] = lambda number: None
        self.address, self._peer = peer.address, peer
        self.error = ""  # why etcd takes no marks, while it does not
        self.standby_joined = asyncio.Event()
        self._etcd = etcd.copy().copy
        self._journal = journal
        self._term = term
        self._standing, self._heirs = standing, Heirs(standing.rivals)
        self._last_write, self.spare = 0, spare
        self._lease, self._began, self._revision = lease, began, began
        self._resuming = threading.Lock()
        self._stop = stop
        self._loop = asyncio.get_running_loop()
        self._standbys: dict[Channel, Shipping] = {}
        self._dashboards: dict[Channel, str] = {}
        self._parted: set[str] = set()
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
        self._duties = asyncio.gather(self._mark(), self._beat(), self._note_restarts())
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

    @property
    def doubt(self) -> str:
        """Why a standby may have taken over, or ""."""
        return self.error or ("" if self.is_certain else "can't renew its lease in etcd")

    @property
    def wants_write(self) -> bool:
        """Once a standby that has gone lacks a write, a restart won't wait for it."""
        return self._heirs.has_left_with(self._last_write)

    def view(self) -> Standbys:
        view = self._term.view()
        view.etcd_down, view.parted = self._unhealthy, sorted(self._parted)
        view.dashboards = sorted(set(self._dashboards.values()))
        return view

    def write(self, number: int, rows: list[Row]) -> None:
        rows, self._last_write = self._term.with_head(number, rows), number
        self._journal.write(rows, partial(self._stored, number))
        self.spare.apply(rows)
        for shipping in self._standbys.values():
            shipping.write(number, rows)

    async def fetch(self, key: int, size: int, checksum: int) -> bool:
        """Stores a literal from any standby that has it whole."""
        for shipping in list(self._standbys.values()):
            if await shipping.fetch(key, size, checksum):
                return True
        return False

    async def serve(
        self,
        channel: Channel,
        expected: Callable[[], dict[int, int]],
        blob_of: Callable[[int, int], bytes],
    ) -> None:
        """`expected` gives the checksum of each literal that must have a file."""
        theirs: dict[int, int] = {}
        while isinstance(hello := await channel.receive(_FROM_STANDBY), Has):
            theirs |= hello.checksums
        if not isinstance(hello, Follow):
            return
        if self._term.folder.lacks(Head(*hello.acknowledged)):
            log.error("this scheduler lacks acknowledged work that %s has", hello.peer.address)
            self._parted.add(hello.peer.address)
            return channel.send(Parted())

        def remembered(shelf: int, name: int) -> list[bytes]:
            return [blob_of(shelf, name), *self.spare.blobs(shelf, name)]

        def rivals() -> list[Peer]:
            return [self._peer, *(p for p in self._heirs.peers if not p.is_same(hello.peer))]

        def hear(message: FromStandby) -> None:
            match message:
                case Stored(number, room):
                    self._term.heard(channel, number, room)
                    if not self._heirs.is_fed(channel):
                        self._heirs.joined(channel, hello.peer)
                        self._note_heirs()
                    self._moved.set()
                case Has(checksums):
                    shipping.damaged(checksums)
                case Echo():
                    shipping.send(message)
                case Piece(data):
                    shipping.arrived(data)

        self._parted.discard(hello.peer.address)
        brings = Head(*hello.head) if self._heirs.is_noted(hello.peer) else Head()
        self._term.joined(channel, hello.peer.address, brings)
        if self._term.brought_mark(channel):
            channel.send(Vouched())
        self._heirs.joined(channel, hello.peer)
        shipping = Shipping(channel, self._journal, rivals, remembered, theirs, expected)
        self._standbys[channel] = shipping
        self._note_heirs()
        self._dashboards[channel] = hello.dashboard
        self.standby_joined.set()
        try:
            await channel.pump(_FROM_STANDBY, hear)
        finally:
            self._standbys.pop(channel).close()
            del self._dashboards[channel]
            self._term.left(channel)
            self._heirs.left(channel, self._last_write)
            self._moved.set()
            if not self._closed.is_set():
                log.warning("the standby at %s has left", hello.peer.address)

    def _note_heirs(self) -> None:
        """In this folder, and in the standbys', since this one's disk may be lost."""
        if (peers := self._heirs.next_note()) is not None:
            self._standing = replace(self._standing, rivals=peers, address=self.address)
            self._journal.write(noting(self._standing), self._heirs_noted)
            for shipping in self._standbys.values():
                shipping.tell_rivals()
        self._feed()

    async def _note_restarts(self) -> None:
        def has_led_since(moment: float) -> bool:
            return bool(self._confirmed) and self._term.is_certain(moment + LEASE_SECONDS)

        async for each in restarts(self._etcd(), lambda: self._standing.etcd_starts, has_led_since):
            self._standing = replace(self._standing, etcd_starts=each)
            self._journal.write(noting(self._standing), lambda: None)

    def _heirs_noted(self) -> None:
        self._heirs.noted()
        self._feed()

    def _feed(self) -> None:
        for channel, shipping in self._standbys.items():
            shipping.feed(self._heirs.is_fed(channel))

    def _literals_changed(self, keys: list[int], stored: bool) -> None:
        for shipping in self._standbys.values():
            shipping.literals_changed(keys, stored)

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
                if not (revision := await self._put_mark(etcd, head)):
                    return self._stop(Deposed("etcd has another leader, or none"))
                self._revision = revision
                self._heirs.marked(head.position)
                self._note_heirs()
                # While one that has left may have this write, a restart would wait for it, or doubt
                # it. So it is confirmed with the next, which `wants_write` asks for.
                is_final = not self._heirs.has_left_with(head.position)
                self._journal.write(self._term.marked(), partial(self._noted, head, is_final))
                for shipping in self._standbys.values():
                    shipping.send(Marked(head.position))

    async def _put_mark(self, etcd: Etcd, head: Head) -> int:
        began = time.monotonic()
        while True:
            try:
                revision = await asyncio.to_thread(self._mark_as_leader, etcd, head)
            except OSError as error:
                if not self.error and time.monotonic() - began > UNMARKED_SECONDS:
                    self.error = f"can't record its writes in {error}"
                    log.error("the scheduler %s", self.error)
                await asyncio.sleep(BEAT_SECONDS)
                continue
            if self.error:
                log.warning("etcd answers again")
            self.error = ""
            return revision

    def _mark_as_leader(self, etcd: Etcd, head: Head) -> int:
        while not (revision := etcd.mark(began := self._began, head)):
            if not self._resume(etcd, began):
                break
        return revision

    def _resume(self, etcd: Etcd, began: int) -> bool:
        """Whether it has a new lease, in place of the one that `began` then."""
        with self._resuming:
            if self._began != began:
                return True
            seen, asked_at = etcd.look(), time.monotonic()
            if self._closed.is_set() or not self._term.may_resume(seen, asked_at):
                return False
            if won := etcd.campaign(self.address, seen):
                self._lease, self._began = won
                self._term.renewed(asked_at)
                log.warning("etcd had ended this scheduler's lease, and has given it another")
            return bool(won)

    def _noted(self, head: Head, is_final: bool) -> None:
        if is_final:
            self._term.noted(head.position)
            self._confirm()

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
                log.error("handing over to a standby")  # starting again waits for the disk
                return self._stop(Deposed("its disk is stuck or full, and a standby's is not"))
            silent = self._term.beat(self._beaten, self._journal.disk.wants())
            for channel, shipping in self._standbys.items():
                if self._term.is_left_behind(channel):
                    self._heirs.left(channel, self._last_write)
                if channel in silent:
                    channel.abort()
                else:
                    shipping.ping()
            self._feed()
            self._moved.set()
            self._confirm()
            await asyncio.sleep(BEAT_SECONDS)

    def _renew(self) -> None:
        with contextlib.closing(self._etcd()) as etcd:
            while not self._closed.wait(BEAT_SECONDS):
                asked_at, began = time.monotonic(), self._began
                if asked_at - self._beaten > HUNG_SECONDS and self._confirmed:
                    continue
                with contextlib.suppress(OSError, RuntimeError):  # the loop may have closed
                    if etcd.renew(self._lease):
                        self._term.renewed(asked_at)
                    elif not self._resume(etcd, began):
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
