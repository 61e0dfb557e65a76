"""A scheduler that does not lead: it copies the leader's state folder until it can take over."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from ipaddress import ip_address
from math import inf
from pathlib import Path

from msgspec.msgpack import Decoder
from msgspec.structs import astuple, replace

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import Replay
from slackwater.core.scheduler.leadership.ancestry import ACKNOWLEDGED, Ancestry, replacing
from slackwater.core.scheduler.leadership.election import GIVING_UP
from slackwater.core.scheduler.leadership.roll_call import Standing
from slackwater.core.scheduler.leadership.succession import (
    BEAT_SECONDS,
    GRACE_SECONDS,
    UNRENEWED_SECONDS,
    Seen,
    Step,
    Term,
    next_step,
)
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.keys import Keys
from slackwater.core.state.stored import EXPENDABLE, Head, Row, Shelf, decode
from slackwater.net.channel import Channel
from slackwater.net.handshake import is_local
from slackwater.net.links import Purpose, WrongToken, WrongVersion, connect
from slackwater.observe.acceptor import plan_port
from slackwater.protocol.backups import RESTORED_FILE
from slackwater.protocol.standby import (
    Commit,
    Delete,
    Echo,
    Fetch,
    FetchRow,
    Follow,
    Has,
    Marked,
    Parted,
    Peer,
    Piece,
    Rivals,
    Rows,
    Stored,
    ToStandby,
    Vouched,
)
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.candidacy import Candidacy
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.leading import Deposed, Leading
from slackwater.runtime.scheduler.failover.shipping import (
    MOST_QUEUED_BYTES,
    pages,
    size_of,
    storing_literals,
)
from slackwater.runtime.scheduler.failover.standing import noting, standing_of, this_peer
from slackwater.runtime.scheduler.failover.tethers import Tethers, restarts
from slackwater.runtime.scheduler.failover.vacancy import Vacancy
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.literals import MISMATCH
from slackwater.runtime.scheduler.state.mending import keep_checking
from slackwater.runtime.scheduler.state.spare_rows import SpareRows
from slackwater.runtime.scheduler.store_keeper import rehearse_adoption

log = logging.getLogger(__name__)

SLOW_WRITE_SECONDS = 5.0  # then the leader is no longer told that this one is keeping up
REST_SECONDS = 10.0  # after a literal was refused, as each try costs the leader a snapshot
QUIET_BEATS = 12  # of waiting for other schedulers, which often start together
REPLAYED_ROWS = 20  # of a snapshot, at once
REPLAY_SECONDS = 0.02  # in one turn of the loop
SILENT_BEATS = 120  # from a leader that still holds the lease, before its link is given up
_TO_STANDBY: Decoder[ToStandby] = Decoder(ToStandby)
_DATA = {Shelf.BATCH, Shelf.DATASET, Shelf.FILE, Shelf.USER, Shelf.ITEM, Shelf.RECEIPT, *EXPENDABLE}
_DATA.add(Shelf.SCRIPT)
_NO_CHANGE = [(Shelf.HEAD, -1, None)]  # deletes no row, but takes a real write to the disk


class _CannotStore(Exception):
    pass


class Standby:
    """It serves nobody, so workers and clients find only the leader."""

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
        self._address, self._peer = address, this_peer(settings, address)
        self._keys = Keys(token)
        self._follow_keys(journal.load(Shelf.KEYS))
        self._candidacy = Candidacy(
            settings, self._peer, standing_of(journal), self._keys.workers, self._workers
        )
        port = settings.dashboard_port or plan_port(
            settings.host, settings.state_dir, settings.port
        )
        self._dashboard = f"{address.removeprefix('tcp://').rpartition(':')[0]}:{port}"
        self._journal = journal
        self._build = build
        self._now = now
        self._machine: SchedulerMachine | None = None
        self._folder = Ancestry.of(journal.load(Shelf.HEAD))  # with the writes that are queued
        self._has_data = any(next(journal.load(shelf), None) for shelf in _DATA)
        self._stored = 0  # the number of the followed leader's latest write that is on disk
        self._writing: deque[float] = deque()  # since when
        self._literal_moved = inf  # when the one that is arriving last did
        self._unapplied: deque[list[Row]] = deque()  # stored, and not yet in the machine
        self._spare = SpareRows()  # of those that are in the machine
        self._etcd_starts: dict[str, str] = {}
        self._said = ""
        self._to_leader: Channel | None = None
        self._obstructed_beats = 0
        self._has_read_store = False
        self._disk_test: asyncio.Task[None] | None = None
        self._behind_snapshot = 0  # bytes of writes that have queued while that is stored

    async def win(self, stop: Callable[[Exception], None]) -> tuple[SchedulerMachine, Leading]:
        """Returns once this scheduler leads."""
        following: asyncio.Task[None] | None = None
        followed, vacant_since, candidacy = "", inf, self._candidacy
        with (
            contextlib.closing(Etcd(self._settings.etcd, self._settings.cluster_name)) as etcd,
            contextlib.closing(Tethers(etcd)) as tethers,
            contextlib.closing(Vacancy(self._settings, self._keys, candidacy.go_on)) as vacancy,
        ):
            while True:
                if following and following.done():
                    following = following.result()
                if following and self._machine and not self._has_read_store:
                    objects = self._machine.cluster.objects
                    self._has_read_store = await rehearse_adoption(self._settings.store, objects)
                try:
                    if time.monotonic() - candidacy.looked_at > UNRENEWED_SECONDS:
                        await asyncio.to_thread(etcd.survey)
                        self._etcd_starts = await asyncio.to_thread(etcd.starts)
                    candidacy.saw(seen := await asyncio.to_thread(etcd.look))
                    vacant_since = inf if seen.leader else min(vacant_since, time.monotonic())
                    if not seen.leader and following and self._leader_may_resume(vacant_since):
                        await asyncio.sleep(BEAT_SECONDS)
                        continue
                    if following and seen.leader != followed:
                        following.cancel()
                        await asyncio.wait([following])
                        following = None
                    step = self._next_step(seen, time.monotonic() - vacant_since)
                    if not seen.leader:
                        step = await self._call_roll(etcd, tethers, step)
                    await vacancy.show(candidacy.doubt if step is Step.WAIT else "")
                    if step is Step.FOLLOW and not following and seen.leader != self._address:
                        followed, self._disk_test = seen.leader, None
                        await tethers.fasten()
                        await asyncio.to_thread(etcd.enrol, self._address)
                        following = asyncio.create_task(self._follow(followed, etcd.copy()))
                    elif step is Step.CAMPAIGN and (won := await self._campaign(etcd, seen, stop)):
                        self._apply(seconds=inf)
                        rows = self._spare.passing(self._journal.load())
                        return self._machine or self._build(rows), won
                except OSError as error:
                    vacant_since = inf
                    vacancy.close()
                    self._say(f"waiting for etcd: {error}")
                await asyncio.sleep(BEAT_SECONDS)

    @property
    def has_caught_up(self) -> bool:
        """It follows the leader, and its disk works and has all that may be acknowledged."""
        link, candidacy = self._to_leader, self._candidacy
        if link is None or link.closed or not self._stored or self._journal.error:
            return False
        sees_etcd = time.monotonic() - candidacy.looked_at < UNRENEWED_SECONDS
        on_disk = replace(self._folder.head, position=self._stored)
        return sees_etcd and (candidacy.seen.mark or Head()) <= on_disk

    def _leader_may_resume(self, vacant_since: float) -> bool:
        """One that is dead or frozen has been silent for longer than this when its lease ends."""
        if (link := self._to_leader) is None or link.closed:
            return False
        return time.monotonic() < min(vacant_since, link.last_heard) + GRACE_SECONDS

    def _workers(self) -> list[str]:
        return [decode(*row).value.address for row in self._journal.load(Shelf.WORKER)]

    def _next_step(self, seen: Seen, vacant_for: float) -> Step:
        step = next_step(self._folder, self._has_data, bool(self._machine), seen, vacant_for)
        folder, name = self._settings.state_dir, self._settings.cluster_name
        if step is Step.FOREIGN:
            raise StartError(
                f"the state folder {folder} has data that is not the cluster {name!r}'s, and may "
                "be its only copy. To serve it, start this scheduler under another cluster_name. "
                "To add a standby to that cluster, use another folder"
            )
        if step is Step.BEHIND:
            self._say(
                f"no scheduler leads, and this one can't: {folder} lacks acknowledged work. Start "
                f"the last leader. {GIVING_UP}"
            )
        return step

    async def _call_roll(self, etcd: Etcd, tethers: Tethers, step: Step) -> Step:
        candidacy = self._candidacy
        is_able = step is Step.CAMPAIGN and await self._disk_works()
        if is_able and await candidacy.believes_mark(etcd, self._folder, tethers):
            return step
        obstacle = await candidacy.obstacle(etcd, self._folder, self._has_data)
        if step is not Step.CAMPAIGN or (is_able and not obstacle):
            return step
        self._obstructed_beats += 1
        if self._obstructed_beats > QUIET_BEATS:
            self._say(obstacle or "this scheduler can't lead until its disk takes a write")
        return Step.WAIT

    async def _disk_works(self) -> bool:
        """No one leads from a disk that is failing, but it must go on answering the roll call."""
        if self._disk_test is None:
            self._disk_test = asyncio.create_task(self._journal.flush(_NO_CHANGE))
        if works := bool((await asyncio.wait([self._disk_test], timeout=BEAT_SECONDS))[0]):
            self._disk_test = None
        return works

    async def _campaign(
        self, etcd: Etcd, seen: Seen, stop: Callable[[Exception], None]
    ) -> Leading | None:
        if not await self._candidacy.end_former_name(etcd, self._folder):
            return None
        asked_at = time.monotonic()
        if (won := await asyncio.to_thread(etcd.campaign, self._address, seen)) is None:
            return None
        lease, began = won
        cluster = (seen.mark or self._folder.head).cluster or secrets.randbits(63) or 1
        term = Term(self._folder, secrets.randbits(63), cluster, asked_at)
        log.log(logging.WARNING if seen.mark else logging.INFO, "this scheduler now leads")
        name, rivals = self._settings.cluster_name, self._candidacy.standing.rivals
        standing = Standing(name, rivals, etcd_starts=self._etcd_starts)
        journal, spare = self._journal, self._spare
        if not self._candidacy.standing.cluster_name:  # or its first write would pass for 0.3's
            journal.write(noting(standing), lambda: None)
        return Leading(self._peer, etcd, journal, spare, standing, term, lease, began, stop)

    async def _follow(self, leader: str, etcd: Etcd) -> None:
        try:
            ours = await asyncio.to_thread(self._journal.literals.contents)
            self._to_leader = channel = await connect(leader, self._keys, Purpose.STANDBY)
        except (WrongToken, WrongVersion) as error:
            raise StartError(f"can't be a standby: {error}") from None
        except OSError:
            return  # it may be starting, or dead
        checking = keep_checking(partial(self._check_literals, channel), asyncio.Event())
        work = self._report(channel), checking, self._note_restarts(etcd)
        duties = [asyncio.create_task(each) for each in work]
        try:
            await self._check_reachable(channel)
            if self._machine is not None:  # its records can't be freed, or brought up to date
                raise Deposed(f"it must catch up anew with the leader at {leader}")
            self._stored = self._behind_snapshot = 0
            _send_checksums(channel, ours)
            folder = self._folder
            heads = astuple(folder.head), astuple(folder.acknowledged)
            asked_at = time.monotonic()
            channel.send(Follow(self._peer, *heads, self._dashboard))
            await self._copy(channel, asked_at)
        except _CannotStore as error:
            self._say(f"can't keep up with the leader: {error}")
            channel.abort()
            await asyncio.sleep(REST_SECONDS)
        except OSError as error:
            self._say(f"lost the leader at {leader}: {error}")
        finally:
            for duty in duties:
                duty.cancel()
            channel.abort()

    async def _check_reachable(self, to_leader: Channel) -> None:
        """Otherwise it would take over, keep the lease, and serve nobody."""
        host = self._settings.host
        if is_local(to_leader) or self._settings.contact_address:
            return
        found = await asyncio.get_running_loop().getaddrinfo(host, None)
        if all(ip_address(address[0]).is_loopback for *_, address in found):
            raise StartError(
                f"the leader is on another machine, so workers there can't reach {host}: "
                f"start this scheduler with --host {to_leader.local_host}"
            )

    async def _copy(self, channel: Channel, asked_at: float) -> None:
        journal = self._journal
        rows: list[Row] = []
        is_heir = False
        async for message in storing_literals(
            channel, _TO_STANDBY, journal.literals, self._storing, self._progress
        ):
            match message:
                case Rows():
                    rows += message.rows
                case Delete(keys):
                    journal.delete_literals(keys)
                case Fetch():
                    channel.send(Piece(await asyncio.to_thread(self._read, message)))
                case FetchRow(shelf, name, checksums):
                    channel.send(Piece(journal.find(shelf, name, checksums)))
                case Vouched():
                    is_heir = True
                case Echo(sent_at):
                    asked_at = max(asked_at, sent_at)
                case Rivals(peers):
                    journal.write(self._note_rivals(peers), lambda: None)
                case Marked(number):
                    note = replacing(ACKNOWLEDGED, replace(self._folder.head, position=number))
                    self._folder.apply(note)
                    journal.write(note, lambda: None)
                case Parted():
                    raise StartError(
                        f"the state folder {self._settings.state_dir} has acknowledged work that "
                        "the leader lacks, which went on without it. To keep that "
                        "work, stop the leader and start this scheduler under a new "
                        "cluster_name. To give it up, move this folder away"
                    )
                case Commit(number, replaces_all):
                    self._folder = Ancestry() if replaces_all else self._folder
                    self._folder.apply(rows)
                    self._follow_keys(rows)
                    self._writing.append(time.monotonic())
                    if not (self._stored or replaces_all):
                        self._behind_snapshot += size_of(rows)
                    self._has_data |= any(row[0] in _DATA and row[2] for row in rows)
                    stored = rows + self._note_rivals(message.rivals) if replaces_all else rows
                    written = partial(self._written, channel, number, replaces_all)
                    journal.write(stored, written, replaces_all)
                    if replaces_all:
                        log.info("caught up with the leader, at its write %d", number)
                        self._machine, is_heir = self._build([]), True
                    step = REPLAYED_ROWS if replaces_all else len(rows)
                    if not self._unapplied:
                        asyncio.get_running_loop().call_soon(self._apply)
                    self._unapplied += [rows[at : at + step] for at in range(0, len(rows), step)]
                    rows = []
            self._candidacy.current_at = asked_at if is_heir else -inf

    def _follow_keys(self, rows: Iterable[Row]) -> None:
        for row in rows:
            if row[0] == Shelf.KEYS and row[2]:
                self._keys.apply(decode(*row).value)

    def _note_rivals(self, rivals: list[Peer]) -> list[Row]:
        """The leader is the first."""
        name, leader = self._settings.cluster_name, next(iter(rivals), None)
        self._candidacy.standing = Standing(name, rivals, self._address, leader, self._etcd_starts)
        return noting(self._candidacy.standing)

    async def _note_restarts(self, etcd: Etcd) -> None:
        candidacy = self._candidacy
        async for starts in restarts(
            etcd, lambda: candidacy.standing.etcd_starts, lambda then: then < candidacy.current_at
        ):
            self._etcd_starts = starts
            candidacy.standing = replace(candidacy.standing, etcd_starts=starts)
            self._journal.write(noting(candidacy.standing), lambda: None)

    def _progress(self) -> None:
        self._literal_moved = time.monotonic()

    async def _storing(self, outcome: Awaitable[str]) -> None:
        self._progress()
        try:
            if error := await outcome:
                if error == MISMATCH:  # joining again has both sides compare their copies
                    raise ConnectionError("it sent a damaged value")
                raise _CannotStore(error)
        finally:
            self._literal_moved = inf

    def _read(self, fetch: Fetch) -> bytes:
        with contextlib.suppress(OSError):
            return self._journal.literals.read(fetch.key, fetch.start, fetch.size)
        return b""

    async def _check_literals(self, channel: Channel) -> None:
        literals = self._journal.literals
        faulty = await asyncio.to_thread(literals.faulty, literals.checksums.copy())
        _send_checksums(channel, dict.fromkeys(faulty, 0))

    def _apply(self, seconds: float = REPLAY_SECONDS) -> None:
        """A little at a time, since a link that is not read is given up."""
        deadline = time.monotonic() + seconds
        while self._machine and self._unapplied:
            self._spare.apply(rows := self._unapplied.popleft())
            self._machine.handle(Replay(rows), self._now())
            if self._unapplied and time.monotonic() > deadline:
                asyncio.get_running_loop().call_soon(self._apply)
                return

    def _written(self, channel: Channel, number: int, replaced_all: bool) -> None:
        if replaced_all:  # so the folder is no backup any more
            Path(self._settings.state_dir, RESTORED_FILE).expanduser().unlink(missing_ok=True)
        self._writing.popleft()
        self._stored = number
        channel.send(Stored(number, self._journal.disk.room()))

    async def _report(self, channel: Channel) -> None:
        heard, silent = channel.last_heard, 0
        while silent < SILENT_BEATS:
            await asyncio.sleep(BEAT_SECONDS)
            silent = silent + 1 if channel.last_heard == heard else 0
            heard = channel.last_heard
            if not silent and self._is_keeping_up():
                channel.send(Stored(self._stored, self._journal.disk.room()))
                channel.send(Echo(time.monotonic()))
        channel.abort()

    def _is_keeping_up(self) -> bool:
        """A snapshot may take any time to store, as no write waits for it."""
        if self._writing and not (self._stored or self._journal.error):
            return self._behind_snapshot < MOST_QUEUED_BYTES
        waiting_since = min(self._literal_moved, next(iter(self._writing), inf))
        return time.monotonic() - waiting_since < SLOW_WRITE_SECONDS

    def _say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            log.warning("%s", text)


def _send_checksums(channel: Channel, checksums: dict[int, int]) -> None:
    for page in pages(list(checksums)):
        channel.send(Has({key: checksums[key] for key in page}))
