"""Keeps workers' control links: reads and pings them, and passes on only what is news."""

from __future__ import annotations

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from math import inf

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB
from slackwater.net.channel import Channel
from slackwater.protocol.base import Ping
from slackwater.protocol.trunk import Mail, Reports
from slackwater.protocol.workers import FromWorker
from slackwater.runtime.scheduler.mail import encode, frames_of
from slackwater.runtime.scheduler.routine import Routine

BEAT_SECONDS = 0.25
PING_SECONDS = 2.0
# A heartbeat that is lost on a congested link takes several round trips to arrive. For so many,
# within these bounds in seconds, its worker is not yet silent. See journal/link-processes.md.
ROUND_TRIPS, OVERDUE_SECONDS, MOST_GRACE_SECONDS = 3, 1.0, 20.0
# A full queue may drop a heartbeat many times, however short its round trips are. A machine whose
# links have made good a loss at two of these looks within the longest grace gets all of that.
LOSS_SECONDS = 1.0
MOST_BYTES = 8 * KIB  # of workers' frames, past which no further link is read for one Reports

_FROM_WORKER = Decoder(list[FromWorker])
_PING = encode([Ping()])


def until_multiple_of(seconds: float) -> float:
    """Link processes share a clock, so their frames arrive together and take one turn."""
    return seconds - time.monotonic() % seconds + 0.001  # timers may ring a millisecond early


@dataclass(slots=True, eq=False)
class _Line:
    number: int
    channel: Channel
    mailed: float  # when
    news: list[FromWorker]  # read, and not yet taken
    routine: Routine = field(default_factory=Routine)
    is_new: bool = True
    ended: bool = False
    is_behind: bool = False  # further bytes wait in its channel
    size: int = 0  # of the frames read since its news was last taken
    losses: int = 0  # that had been made good at the last look

    def is_held_up(self, now: float, is_lossy: bool) -> bool:
        silence = now - self.channel.last_heard
        is_overdue = OVERDUE_SECONDS < silence < MOST_GRACE_SECONDS
        return is_overdue and (is_lossy or silence < ROUND_TRIPS * self.channel.round_trip)

    def decode(self, frame: memoryview) -> list[FromWorker]:
        self.size += len(frame)
        return _FROM_WORKER.decode(frame)


class Switchboard:
    """Frames that follow untaken news wait in their channel, which stops reading once full."""

    def __init__(self, first_link: int, wake: Callable[[], None]) -> None:
        """`wake` is called when there is something to take."""
        self.gather = 0.0  # seconds between calls of `wake`
        self.patience = 0.0  # seconds for which routine reports may wait
        self.first: set[int] = set()  # a few links, whose news is taken before older news
        self._wake = wake
        self._is_gathering = False
        self._numbers = count(first_link)
        self._lines: dict[int, _Line] = {}
        self._unread: OrderedDict[_Line, float] = OrderedDict()  # since when
        self._heard: set[int] = set()
        self._beaten = inf  # when, until that is taken
        self._looked = -inf  # for losses
        self._losses: dict[str, tuple[float, float]] = {}  # when the last two were seen, by host

    @property
    def has_news(self) -> bool:
        return bool(self._unread) or self._beaten < inf

    @property
    def waiting_since(self) -> float:
        return min(next(iter(self._unread.values()), inf), self._beaten)

    async def serve(self, channel: Channel, hello: FromWorker) -> None:
        """Returns once the link has closed."""
        line = _Line(next(self._numbers), channel, time.monotonic(), [hello])

        def arrived() -> None:
            if line.news:
                line.is_behind = True
            else:
                self._read(line)
            if line.news:
                self._queue(line)
            else:
                line.size = 0
                self._heard.add(line.number)

        self._lines[line.number] = line
        channel.favour()
        await channel.watch(arrived)
        self._read(line)
        line.routine.release(line.news, time.monotonic())
        line.ended = True
        self._queue(line)

    def _queue(self, line: _Line) -> None:
        if line not in self._unread:
            self._unread[line] = time.monotonic()
            if line.number in self.first:
                self._unread[line] = next(iter(self._unread.values()))
                self._unread.move_to_end(line, last=False)
            if not self._is_gathering:
                self._announce()

    def _announce(self) -> None:
        if not self.gather:
            self._wake()
        elif not self._is_gathering:
            self._is_gathering = True
            asyncio.get_running_loop().call_later(until_multiple_of(self.gather), self._gathered)

    def _gathered(self) -> None:
        self._is_gathering = False
        self._wake()

    def take(self) -> Reports:
        reports, size = Reports(time.monotonic()), 0
        while self._unread and size < MOST_BYTES:
            line, _ = self._unread.popitem(last=False)
            if line.is_behind:
                line.is_behind = False
                self._read(line)
            size, line.size = size + line.size, 0
            self._report(line, reports)
        if self._beaten < inf:
            reports.heard = [*self._heard, *(line.number for line in self._unread)]
            self._beaten, self._heard = inf, set()
        reports.queued = max(reports.sent - self.waiting_since, 0.0)
        return reports

    def _read(self, line: _Line) -> None:
        for messages in line.channel.frames(line):
            line.routine.sift(messages, line.news, time.monotonic(), self.patience)

    def _report(self, line: _Line, reports: Reports) -> None:
        if line.is_new:
            line.is_new = False
            reports.opened.append(line.number)
        if line.news:
            reports.spoke.append((line.number, line.news))
            line.news = []
        if line.ended:
            reports.closed.append(line.number)
            del self._lines[line.number]

    def send(self, mail: Mail) -> None:
        now, find = time.monotonic(), self._lines.get
        for link, letter in zip(mail.links, mail.letters, strict=True):
            if (line := find(link)) is not None:
                line.mailed = now
                for frame in frames_of(letter):
                    line.channel.send_encoded(frame)
        for line in filter(None, map(find, mail.closing)):
            line.channel.close()

    def beat(self, ping_seconds: float = PING_SECONDS) -> None:
        """Due every BEAT_SECONDS."""
        now, lines = time.monotonic(), self._lines.values()
        due = now + BEAT_SECONDS - ping_seconds
        unmailed = [line.number for line in lines if line.mailed < due]
        self.send(Mail(unmailed, [_PING] * len(unmailed)))
        long_ago = now - self.patience
        for line in [line for line in lines if line.routine.since <= long_ago]:
            line.routine.release(line.news, now)
            self._queue(line)
        lossy, overdue = self._lossy_hosts(now), now - OVERDUE_SECONDS
        for line in [line for line in lines if line.channel.last_heard < overdue]:
            if line.is_held_up(now, line.channel.peer_host in lossy):
                self._heard.add(line.number)
        self._beaten = min(self._beaten, now)
        self._announce()

    def _lossy_hosts(self, now: float) -> set[str]:
        """A link that is cut makes no loss good, and one to a frozen worker has none."""
        losses, long_ago = self._losses, now - MOST_GRACE_SECONDS
        if now >= self._looked + LOSS_SECONDS:
            self._looked, hosts = now, set()
            for line in self._lines.values():
                if (count := line.channel.mended_losses) > line.losses:
                    line.losses = count
                    hosts.add(line.channel.peer_host)
            self._losses = losses = {h: times for h, times in losses.items() if times[1] > long_ago}
            for host in hosts:
                losses[host] = losses.get(host, (-inf, -inf))[1], now
        return {host for host, (earlier, _) in losses.items() if earlier > long_ago}
