"""A scheduler that does not lead: it copies the leader's state folder until it can take over."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from math import inf

from msgspec.msgpack import Decoder

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.events import Replay
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.scheduler.succession import BEAT_SECONDS, Seen, Step, Term, next_step
from slackwater.core.state.stored import Head, Row, Shelf, decode
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, WrongToken, WrongVersion, connect
from slackwater.protocol.standby import Commit, Delete, Follow, Has, Rows, Stored, ToStandby
from slackwater.protocol.transfers import Put
from slackwater.runtime import StartError
from slackwater.runtime.etcd import Etcd
from slackwater.runtime.journal import Journal
from slackwater.runtime.leading import Deposed, Leading, pages

log = logging.getLogger(__name__)

SLOW_WRITE_SECONDS = 5.0  # then the leader is no longer told that this one is keeping up
REST_SECONDS = 10.0  # after a literal was refused, as each try costs the leader a snapshot
REPLAYED_ROWS = 20  # of a snapshot, at once
REPLAY_SECONDS = 0.02  # in one turn of the loop
SILENT_BEATS = 120  # from a leader that still holds the lease, before its link is given up
_TO_STANDBY: Decoder[ToStandby] = Decoder(ToStandby)
_DATA = (Shelf.BATCH, Shelf.DATASET, Shelf.FILE, Shelf.USER, Shelf.ITEM)


class _CannotStore(Exception):
    pass


class Standby:
    """It does not listen, so workers and clients find only the leader."""

    def __init__(
        self,
        settings: SchedulerSettings,
        address: str,
        token: str,
        journal: Journal,
        build: Callable[[Iterable[Row]], SchedulerMachine],
        now: Callable[[], float],
    ) -> None:
        self._settings = settings
        self._address = address
        self._token = token
        self._journal = journal
        self._build = build
        self._now = now
        self._machine: SchedulerMachine | None = None
        self._head = next((decode(*row).value for row in journal.load(Shelf.HEAD)), Head())
        self._has_data = any(next(journal.load(shelf), None) for shelf in _DATA)
        self._stored = 0  # the number of the followed leader's latest write that is on disk
        self._writing: deque[float] = deque()  # since when
        self._literal_moved = inf  # when the one that is arriving last did
        self._unapplied: deque[list[Row]] = deque()  # stored, and not yet in the machine
        self._said = ""

    async def win(self, stop: Callable[[Exception], None]) -> tuple[SchedulerMachine, Leading]:
        """Returns once this scheduler leads."""
        following: asyncio.Task[None] | None = None
        followed, vacant_since = "", time.monotonic()
        with contextlib.closing(Etcd(self._settings.etcd, self._settings.cluster_name)) as etcd:
            while True:
                if following and following.done():
                    following = following.result()
                try:
                    seen = await asyncio.to_thread(etcd.look)
                    if seen.leader:
                        vacant_since = time.monotonic()
                    if following and seen.leader != followed:
                        following.cancel()
                        await asyncio.wait([following])
                        following = None
                    step = self._next_step(seen, time.monotonic() - vacant_since)
                    if step is Step.FOLLOW and not following and seen.leader != self._address:
                        followed = seen.leader
                        following = asyncio.create_task(self._follow(followed))
                    elif step is Step.CAMPAIGN and (won := await self._campaign(etcd, seen, stop)):
                        self._apply(seconds=inf)
                        return self._machine or self._build(self._journal.load()), won
                except OSError as error:
                    self._say(f"waiting for etcd: {error}")
                await asyncio.sleep(BEAT_SECONDS)

    def _next_step(self, seen: Seen, vacant_for: float) -> Step:
        step = next_step(self._head, self._has_data, bool(self._machine), seen, vacant_for)
        folder, name = self._settings.state_dir, self._settings.cluster_name
        if step is Step.FOREIGN:
            raise StartError(
                f"the state folder {folder} has data that is not the cluster {name!r}'s: give a "
                "standby an empty folder, or give this scheduler another cluster_name"
            )
        if step is Step.BEHIND:
            self._say(
                f"no scheduler leads, and this one can't: {folder} lacks acknowledged work. Start "
                "the last leader, or go on without that work under another cluster_name"
            )
        return step

    async def _campaign(
        self, etcd: Etcd, seen: Seen, stop: Callable[[Exception], None]
    ) -> Leading | None:
        asked_at = time.monotonic()
        if (won := await asyncio.to_thread(etcd.campaign, self._address, seen)) is None:
            return None
        lease, began = won
        cluster = seen.mark.cluster if seen.mark else secrets.randbits(63) or 1
        term = Term(max(began, self._head.epoch + 1), cluster, asked_at)
        log.log(logging.WARNING if seen.mark else logging.INFO, "this scheduler now leads")
        return Leading(self._address, etcd, self._journal, term, lease, began, stop)

    async def _follow(self, leader: str) -> None:
        try:
            channel = await connect(leader, self._token, Purpose.STANDBY)
        except (WrongToken, WrongVersion) as error:
            raise StartError(f"can't be a standby: {error}") from None
        except OSError:
            return  # it may be starting, or dead
        reporting = asyncio.create_task(self._report(channel))
        try:
            if self._machine is not None:  # its records can't be freed, or brought up to date
                raise Deposed(f"it must catch up anew with the leader at {leader}")
            self._stored = 0
            for page in pages(self._journal.literals.stored()):
                channel.send(Has(page))
            channel.send(Follow(self._address))
            await self._copy(channel)
        except _CannotStore as error:
            self._say(f"can't keep up with the leader: {error}")
            channel.abort()
            await asyncio.sleep(REST_SECONDS)
        except OSError as error:
            self._say(f"lost the leader at {leader}: {error}")
        finally:
            reporting.cancel()
            channel.abort()

    async def _copy(self, channel: Channel) -> None:
        journal = self._journal
        rows: list[Row] = []
        while True:
            match message := await channel.receive(_TO_STANDBY):
                case Rows():
                    rows += message.rows
                case Put(key, size):
                    await self._copy_literal(channel, key, size)
                case Delete(keys):
                    journal.delete_literals(keys)
                case Commit(number, replaces_all):
                    head = next(decode(*r).value for r in rows if r[0] == Shelf.HEAD and r[2])
                    self._writing.append(time.monotonic())
                    journal.write(rows, partial(self._written, channel, head), replaces_all)
                    if replaces_all:
                        log.info("caught up with the leader, at its write %d", number)
                        self._machine = self._build([])
                        rows.sort(key=lambda row: row[0] == Shelf.DATASET)  # for format 1's
                    step = REPLAYED_ROWS if replaces_all else len(rows)
                    if not self._unapplied:
                        asyncio.get_running_loop().call_soon(self._apply)
                    self._unapplied += [rows[at : at + step] for at in range(0, len(rows), step)]
                    rows = []

    async def _copy_literal(self, channel: Channel, key: int, size: int) -> None:
        def progress() -> None:
            self._literal_moved = time.monotonic()

        progress()
        try:
            if error := await self._journal.literals.receive(key, size, 0, channel, progress):
                raise _CannotStore(error)
        finally:
            self._literal_moved = inf

    def _apply(self, seconds: float = REPLAY_SECONDS) -> None:
        """A little at a time, since a link that is not read is given up."""
        deadline = time.monotonic() + seconds
        while self._machine and self._unapplied:
            self._machine.handle(Replay(self._unapplied.popleft()), self._now())
            if self._unapplied and time.monotonic() > deadline:
                asyncio.get_running_loop().call_soon(self._apply)
                return

    def _written(self, channel: Channel, head: Head) -> None:
        self._writing.popleft()
        self._head, self._stored = head, head.position
        channel.send(Stored(self._stored))

    async def _report(self, channel: Channel) -> None:
        heard, silent = channel.last_heard, 0
        while silent < SILENT_BEATS:
            await asyncio.sleep(BEAT_SECONDS)
            silent = silent + 1 if channel.last_heard == heard else 0
            heard = channel.last_heard
            waiting_since = min(self._literal_moved, next(iter(self._writing), inf))
            if not silent and time.monotonic() - waiting_since < SLOW_WRITE_SECONDS:
                channel.send(Stored(self._stored))
        channel.abort()

    def _say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            log.warning("%s", text)
