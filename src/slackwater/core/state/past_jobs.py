"""The history of jobs that have no tasks left, within an age and a size. See journal/history.md.

It is kept in memory, and its changes join the journal's writes.
"""

from __future__ import annotations

import re
from bisect import bisect
from collections import Counter, OrderedDict
from collections.abc import Callable
from heapq import nlargest
from itertools import chain, islice, takewhile
from math import inf
from operator import attrgetter

from slackwater.config.limits import KIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.state.records import Job, Session
from slackwater.core.state.stored import Shelf, StoredDay, StoredJob
from slackwater.core.state.users import number_of
from slackwater.protocol.base import COUNTER_BITS

HOUR, DAY = 3_600, 86_400
RECORD_BYTES, HOUR_BYTES = KIB, 128  # charged for a record beside its account, and a day's hour
# A job's scale is how many of these its seconds reach, by the clock or in slots. When the history
# is full, each scale has a claim to twice the room of the one below.
SCALES = (1, 60, 3_600)
DAYS_SCALE = 2  # whose claim the totals of evicted records have
DISK_SHARE = 1 / 8  # the most that it takes of the room that it shares with jobs,
LEAST_BYTES = MIB  # unless that is less than this
SHORTAGE_BYTES = 512 * KIB  # by which it may still grow while the disk is short of room
CHANGE_BYTES = 8 * KIB  # of the journal's log, for any change: a page of its table and its index
ROWS_AT_ONCE = 500  # written, evicted or expired in one turn
EVICTED_TOGETHER = 32  # of one user's, at most
EXPIRY_SECONDS = 60.0  # between looks for old rows

Place = tuple[int, int]  # a shelf and a name
Kind = tuple[int, bool | None]  # a scale, and whether its jobs failed; None for days' totals
Stored = StoredJob | StoredDay


class _Pile:
    """One user's rows of one kind, oldest first, with their sizes."""

    def __init__(self) -> None:
        self.rows = OrderedDict[Place, int]()
        self.size = 0


class PastJobs:
    """Room is taken from the kind of job that has most for its claim, and there from the user who
    has most. So no number of small jobs evicts a large one, or another user's few small ones.

    An evicted record is added to its user's totals for the hour in which it ended.
    """

    def __init__(self, settings: SchedulerSettings) -> None:
        self.rows: dict[Place, Stored] = {}
        self.size = 0
        self._settings = settings
        self._allowed = settings.history_size
        self._piles: dict[Kind, dict[str, _Pile]] = {}
        self._sizes = Counter[Kind]()
        self._unwritten = OrderedDict[Place, bool]()  # with whether the journal has an older row
        self._next_expiry = -inf
        self._is_short: bool | None = None  # the disk, of room, once that is known

    def job(self, name: int) -> StoredJob | None:
        found = self.rows.get((Shelf.PAST_JOB, name))
        return found if isinstance(found, StoredJob) else None

    def blank_job(self, id: str) -> Job | None:
        """A job like the one on record, for its account to be restored into."""
        if not (numbers := re.fullmatch(r"([0-9]{1,10})-([0-9]{1,10})", id)):
            return None
        session, number = map(int, numbers.groups())
        if (kept := self.job(session << COUNTER_BITS | number)) is None or kept.record.id != id:
            return None
        record = kept.record
        job = Job(id, number, record.name, Session(session, record.user), 0.0, record.tasks)
        job.outcome = "" if record.state == "finished" else record.state
        return job

    def latest(self, count: int) -> list[str]:
        """The ids of the last jobs to end, and of the last that failed."""
        jobs = [row.record for row in self.rows.values() if isinstance(row, StoredJob)]
        failed = [job for job in jobs if job.state == "failed"]
        ended = attrgetter("ended")
        return [job.id for each in (failed, jobs) for job in nlargest(count, each[::-1], ended)]

    def horizon(self, now: float) -> float:
        """What ended before this is too old to keep."""
        return now - self._settings.history_age

    def apply(self, shelf: int, name: int, row: Stored | None) -> None:
        """Takes a row that the journal has, or its deletion."""
        place = int(shelf), name  # the garbage collector skips a tuple of plain numbers
        if (former := self.rows.pop(place, None)) is not None:
            kind, user = _kind_and_user(former)
            pile = self._piles[kind][user]
            self._resize(kind, pile, -pile.rows.pop(place))
            if not pile.rows:
                del self._piles[kind][user]
        if row is not None:
            kind, user = _kind_and_user(row)
            piles = self._piles.setdefault(kind, {})
            pile = piles.get(user) or piles.setdefault(user, _Pile())
            self.rows[place], pile.rows[place] = row, _size_of(row)
            self._resize(kind, pile, pile.rows[place])

    def keep(self, name: int, job: StoredJob) -> None:
        """In place of any earlier record of the same job."""
        self._change((Shelf.PAST_JOB, name), job)

    def write(self, now: float, room: int, replace: Callable[[int, int, object], None]) -> int:
        """Trims itself, and passes to `replace` as many changes as the disk has `room` for.

        Returns the most bytes that they can take. Jobs' rows share their write, so it must fit.
        """
        if room > 0:
            share = max(int(DISK_SHARE * (room + self.size)), LEAST_BYTES)
            self._allowed = min(self._settings.history_size, share)
        elif not self._is_short:
            limit = self.size + SHORTAGE_BYTES
            if self._is_short is None:  # so that every restart in one shortage finds one limit
                limit = self.size + -self.size % SHORTAGE_BYTES
            self._allowed = min(self._allowed, max(limit, LEAST_BYTES))
        self._is_short = room <= 0
        self._expire(now)
        evicted = 0
        while self.size > self._allowed and evicted < ROWS_AT_ONCE:
            evicted += self._evict()
        spent, most = 0, DISK_SHARE * max(room, LEAST_BYTES)
        for place in list(islice(self._unwritten, ROWS_AT_ONCE)):
            row = self.rows.get(place)
            size = 0 if row is None else _size_of(row)
            if spent + CHANGE_BYTES + size > most:
                break
            spent += CHANGE_BYTES + size
            del self._unwritten[place]
            replace(*place, row)
        return spent

    def _change(self, place: Place, row: Stored | None) -> None:
        is_in_journal = self._unwritten.setdefault(place, place in self.rows)
        if row is None and not is_in_journal:
            del self._unwritten[place]
        self.apply(*place, row)

    def _resize(self, kind: Kind, pile: _Pile, change: int) -> None:
        pile.size += change
        self._sizes[kind] += change
        self.size += change

    def _expire(self, now: float) -> None:
        """A row that was kept late waits behind newer ones, but searches leave it out."""
        if now < self._next_expiry:
            return
        horizon = self.horizon(now)
        old = (
            takewhile(lambda place: _end_of(self.rows[place]) < horizon, pile.rows)
            for piles in self._piles.values()
            for pile in piles.values()
        )
        places = list(islice(chain.from_iterable(old), ROWS_AT_ONCE))
        self._next_expiry = now + (EXPIRY_SECONDS if len(places) < ROWS_AT_ONCE else 0.1)
        for place in places:
            self._change(place, None)

    def _evict(self) -> int:
        kind = max(self._sizes, key=lambda kind: self._sizes[kind] / 2 ** kind[0])
        pile = max(self._piles[kind].values(), key=lambda pile: pile.size)
        places = list(islice(pile.rows, min(1 + len(pile.rows) // 8, EVICTED_TOGETHER)))
        for place in places:
            row = self.rows[place]
            self._change(place, None)
            if isinstance(row, StoredJob):
                self._add_to_day(row)
        return len(places)

    def _add_to_day(self, evicted: StoredJob) -> None:
        job = evicted.record
        hour, day = int(job.ended // HOUR), int(job.ended // DAY)
        place = Shelf.PAST_DAY, number_of(f"{day} {job.user}")
        former = self.rows.get(place)
        hours = former.hours if isinstance(former, StoredDay) else {}
        jobs, failed, seconds = hours.get(hour, (0, 0, 0.0))
        totals = jobs + 1, failed + (job.state == "failed"), seconds + job.slot_seconds
        self._change(place, StoredDay(job.user, day, hours | {hour: totals}))


def _kind_and_user(row: Stored) -> tuple[Kind, str]:
    if isinstance(row, StoredDay):
        return (DAYS_SCALE, None), row.user
    job = row.record
    scale = bisect(SCALES, max(job.ended - job.started, job.slot_seconds))
    return (scale, job.state == "failed"), job.user


def _size_of(row: Stored) -> int:
    if isinstance(row, StoredDay):
        return RECORD_BYTES // 2 + HOUR_BYTES * len(row.hours) + len(row.user)
    job = row.record
    return RECORD_BYTES + len(row.account) + len(job.name) + len(job.user) + len(job.error)


def _end_of(row: Stored) -> float:
    return (row.day + 1) * DAY if isinstance(row, StoredDay) else row.record.ended
