"""The scheduler's end of workers' links: it keeps a few itself, and link processes the rest."""

from __future__ import annotations

import asyncio
import logging
import socket
import subprocess
import sys
import time
from bisect import bisect_left
from collections.abc import Callable, Sequence
from math import inf
from operator import attrgetter, itemgetter

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from slackwater.core.scheduler.base.events import Closed, Event, WorkersSpoke
from slackwater.core.scheduler.machine import TICK_SECONDS
from slackwater.net.channel import Channel, wrap
from slackwater.net.handover import hand_over, make_chute
from slackwater.protocol.base import Message, Ping, Rejected
from slackwater.protocol.trunk import Beat, Mail, Reports, Setup
from slackwater.runtime.scheduler.link_process import TRUNK_FRAME_BYTES
from slackwater.runtime.scheduler.mail import encode
from slackwater.runtime.scheduler.switchboard import BEAT_SECONDS, Switchboard
from slackwater.system.cgroups import usable_cores

log = logging.getLogger(__name__)

FEW_WORKERS = 32  # whose links it keeps itself, so a small cluster starts no process and has no hop
FEW_ENCRYPTED = 2  # TLS would take a fifth of its time for each task
MOST_PROCESSES = 6  # two carry 2,000 workers, but after a takeover all shake hands at once
LEAST_LINKS = 6  # that are handed over before a further process is started
RETRY_SECONDS = 60.0  # after one has failed to start; the scheduler keeps new links meanwhile
NUMBER_BITS = 40  # of a link's number, below those that say who keeps it
# Each turn of the scheduler has a fixed cost. So the more workers are busy, the longer their
# reports are gathered, and a lone task's never is. See journal/link-processes.md.
WORKERS_A_MILLISECOND, MOST_GATHER_MILLISECONDS = 50, 20
# Past so many busy workers, their routine reports wait too. See journal/routine-reports.md.
MANY_BUSY, PATIENCE_A_WORKER, MOST_PATIENCE = 100, 5e-4, 0.75
STRAGGLING = (
    1 / 8
)  # of the gathering, for which the first link process's frame waits for the others'
QUEUED_SECONDS = 0.05  # for which reports wait in a link process, past which reading comes first
LATE_SECONDS = 2 * BEAT_SECONDS  # without a beat, after which no worker's silence means anything
# After which a link process is ended, before its workers give up on their links. It is counted in
# the scheduler's ticks, so that its own stall is not taken for the other's.
HUNG_TICKS = round(10 / TICK_SECONDS)

_REPORTS = Decoder(Reports)
_WAITING_SINCE = attrgetter("waiting_since")
_LINK, _MESSAGES = itemgetter(0), itemgetter(1)


class _Trunk:
    """One link process."""

    def __init__(self, setup: Setup, wake: Callable[[], None]) -> None:
        self.number = setup.first_link >> NUMBER_BITS
        self.quiet_ticks = 0
        self.waiting_since = inf
        self.queued = 0.0  # as its latest Reports had it
        self.has_spoken = self.ended = False
        self._wake = wake
        self._channel: Channel | None = None
        (ours, theirs), (self.chute, lower) = socket.socketpair(), make_chute()
        with theirs, lower:
            ends = theirs.fileno(), lower.fileno()
            command = [sys.executable, "-P", "-m", "slackwater.runtime.scheduler.link_process"]
            self.process = subprocess.Popen(
                [*command, *map(str, ends)], stdin=subprocess.DEVNULL, pass_fds=ends
            )
        self._watching = asyncio.create_task(self._watch(ours, setup))

    @property
    def has_news(self) -> bool:
        return self.waiting_since < inf

    async def _watch(self, ours: socket.socket, setup: Setup) -> None:
        self._channel = await wrap(ours)
        self._channel.send(setup)
        await self._channel.watch(self._arrived)
        self.ended = True
        self._arrived()

    def _arrived(self) -> None:
        self.quiet_ticks, self.waiting_since = 0, min(self.waiting_since, time.monotonic())
        self._wake()

    def take(self) -> Reports | None:
        assert self._channel is not None
        reports = next(self._channel.frames(_REPORTS, TRUNK_FRAME_BYTES), None)
        self.waiting_since = inf if reports is None else reports.sent
        if reports is not None:
            self.has_spoken, self.queued = True, reports.queued
        return reports

    def send(self, order: Beat | Mail) -> None:
        if self._channel is not None:
            self._channel.send(order)

    def close(self) -> None:
        self._watching.cancel()
        self.chute.close()
        if self._channel is not None:
            self._channel.abort()
        self.process.kill()
        self.process.wait()


class WorkerLinks:
    """Links are known by their numbers. What is said on one comes in order, and then its close."""

    def __init__(
        self,
        handle: Callable[[Event[None]], None],
        wake: Callable[[], None],
        refusal: Callable[[], Rejected | None],
    ) -> None:
        """`wake` is called when there is news to `read`, and `refusal` for each new link."""
        self.setup = Setup((), b"", 0, "", 0)  # for link processes; due before the first `divert`
        self.board = Switchboard(1, self._arrived)
        self.open: set[int] = set()
        self.busy_workers = 0
        self.read_first: list[int] = []  # links whose reports pass those that queue
        self.has_news = False
        self._handle = handle
        self._wake = wake
        self._refusal = refusal
        self._announcement: Ping | None = None
        self._kept: set[Channel] = set()
        self._heard: list[int] = []
        # By the upper bits of their links' numbers.
        self._keepers: dict[int, Switchboard | _Trunk] = {0: self.board}
        self._most_trunks = max(min(usable_cores() - 2, MOST_PROCESSES), 1)
        self._beats: dict[Switchboard | _Trunk, float] = {}  # when each one's latest was read
        self._started = self._diverted = 0
        self._next_beat = self._next_start = 0.0

    @property
    def _trunks(self) -> list[_Trunk]:
        return [each for each in self._keepers.values() if isinstance(each, _Trunk)]

    @property
    def waited(self) -> float:
        """For how long the oldest news has."""
        since = min(each.waiting_since for each in self._keepers.values())
        return max(time.monotonic() - since, 0.0) + self.queued

    @property
    def queued(self) -> float:
        """The part of that in link processes. A turn reads only what a trunk's buffer holds."""
        if len(self._keepers) == 1:
            return 0.0
        longest = max(each.queued for each in self._trunks)
        return longest if longest > QUEUED_SECONDS else 0.0

    def _arrived(self) -> None:
        if self.has_news:
            return
        self.has_news = True
        if self.board.gather:
            asyncio.get_running_loop().call_later(STRAGGLING * self.board.gather, self._wake)
        else:
            self._wake()

    async def divert(self, channel: Channel, preamble: bytes, needs_tls: bool = False) -> None:
        """Hands a worker's new connection to a link process and closes it here, or leaves it."""
        self._kept = {each for each in self._kept if not each.closed}
        if len(self._kept) < (min(FEW_ENCRYPTED, FEW_WORKERS) if needs_tls else FEW_WORKERS):
            return self._kept.add(channel)
        wanted = min(1 + self._diverted // LEAST_LINKS, self._most_trunks)
        if len(self._trunks) < wanted and time.monotonic() >= self._next_start:
            self._start()
        if trunks := self._trunks:
            self._diverted += 1
            await hand_over(channel, preamble, trunks[self._diverted % len(trunks)].chute)

    def _start(self) -> None:
        self._started += 1
        setup = replace(self.setup, first_link=self._started << NUMBER_BITS)
        try:
            self._keepers[self._started] = _Trunk(setup, self._arrived)
        except OSError as error:
            log.warning("can't start a link process: %s", error)
            self._next_start = time.monotonic() + RETRY_SECONDS

    def read(self, deadline: float) -> None:
        """Hands on the oldest news first, until there is no more or the time is up."""
        while self.has_news and time.monotonic() < deadline:
            keeper = min(self._keepers.values(), key=_WAITING_SINCE)
            if not keeper.has_news:
                self.has_news = False
            elif (reports := keeper.take()) is not None:
                self._hand_on(reports)
                if reports.heard is not None:
                    self._heard += reports.heard
                    self._beats[keeper] = time.monotonic()
            elif isinstance(keeper, _Trunk) and keeper.ended:
                self._bury(keeper)

    def _hand_on(self, reports: Reports) -> None:
        handle, is_open = self._handle, self.open
        for link in reports.opened:
            if refusal := self._refusal():
                self.send([(link, [refusal])], [link])
                continue
            is_open.add(link)
            if self._announcement is not None:
                self.send([(link, [self._announcement])])
        if not is_open.issuperset(map(_LINK, spoke := reports.spoke)):
            spoke = [each for each in spoke if each[0] in is_open]
        if spoke:
            handle(WorkersSpoke(spoke))
        for link in reports.closed:
            is_open.discard(link)
            handle(Closed(link))

    def _bury(self, trunk: _Trunk) -> None:
        del self._keepers[trunk.number]
        trunk.close()
        self._beats.pop(trunk, None)
        if not trunk.has_spoken:
            self._next_start = time.monotonic() + RETRY_SECONDS
        links = [link for link in self.open if link >> NUMBER_BITS == trunk.number]
        status = trunk.process.returncode
        log.warning("a link process ended (%d), so %d workers must reconnect", status, len(links))
        for link in links:
            self.open.remove(link)
            self._handle(Closed(link, by_own_fault=True))

    def announce(self, ping: Ping) -> None:
        """To every worker, and to each that joins."""
        self._announcement = ping
        self.send([(link, [ping]) for link in self.open])

    def send(self, mail: list[tuple[int, list[Message]]], closing: Sequence[int] = ()) -> None:
        """Closes those links after their mail. Runs no Python for each worker."""
        mail.sort(key=_LINK)
        links, letters = list(map(_LINK, mail)), list(map(encode, map(_MESSAGES, mail)))
        for number, keeper in self._keepers.items():
            start = bisect_left(links, number << NUMBER_BITS)
            end = bisect_left(links, (number + 1) << NUMBER_BITS)
            last = [link for link in closing if link >> NUMBER_BITS == number]
            if start < end or last:
                keeper.send(Mail(links[start:end], letters[start:end], last))

    def tick(self) -> tuple[list[int], bool]:
        """Returns the links heard since the last tick, and whether others may have gone unheard."""
        heard, self._heard, now = self._heard, [], time.monotonic()
        if now >= self._next_beat:
            self._next_beat = now - now % BEAT_SECONDS + BEAT_SECONDS
            gather = min(self.busy_workers // WORKERS_A_MILLISECOND, MOST_GATHER_MILLISECONDS)
            self.board.gather = gather / 1000
            patience = min(self.busy_workers * PATIENCE_A_WORKER, MOST_PATIENCE)
            self.board.patience = patience = patience if self.busy_workers > MANY_BUSY else 0.0
            self.board.first = set(self.read_first)
            self.board.beat()
            for trunk in self._trunks:
                trunk.send(Beat(self.board.gather, self.read_first, self.setup.tokens, patience))
        for trunk in self._trunks:
            trunk.quiet_ticks += not trunk.has_news
            if trunk.quiet_ticks > 1:
                trunk.queued = 0.0  # it is not the scheduler that they wait for
            if trunk.quiet_ticks >= HUNG_TICKS:
                trunk.process.kill()
        oldest = min(self._beats.get(keeper, -inf) for keeper in self._keepers.values())
        return heard, now - oldest > LATE_SECONDS

    def close(self) -> None:
        for trunk in self._trunks:
            del self._keepers[trunk.number]
            trunk.close()
