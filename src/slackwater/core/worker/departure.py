"""A worker's end: after SIGTERM or SIGUSR1, or when the scheduler has retired it."""

from __future__ import annotations

from collections.abc import Callable, Sized
from math import inf

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.disk import AT_LIMIT
from slackwater.core.worker.effects import Busy, Copy, Exit, Stranded
from slackwater.core.worker.events import PartStored
from slackwater.core.worker.store import Store

WRITES_AT_ONCE = 4_096
MOST_SENDINGS = 4  # of all that it holds, after which sending is taken to be failing each time
QUIET_SECONDS = 1.5  # in which no result has been handed over, after which the log says so
STALLED_SECONDS = 5.0  # and after which they are written out
# Past its deadline, a worker gives up on a disk that finishes no write for this long, and for as
# long again as those that are under way could take.
HUNG_SECONDS, LEAST_RATE, LARGEST_WRITE = 5.0, 10 * MIB, 2 * GIB


class Departure:
    """Waits for the scheduler to take the results away, and writes out those that it can't.

    A worker that later starts in the same folder offers what was written. The deadline ends the
    wait for tasks, for the scheduler and for a disk that refuses writes, but not the writing.
    While it `is_patient`, a running task or a handover that advances puts the deadline off, but
    not the writing either.
    """

    def __init__(
        self, store: Store, settings: WorkerSettings, running: Callable[[], Sized]
    ) -> None:
        self.deadline = self._halfway = inf  # until it has begun
        self.is_patient = settings.drain_timeout == inf
        self._store, self._running = store, running
        self._timeout = settings.handover_timeout
        self._released = False  # the scheduler will take no more
        self._is_overdue = self._has_warned = False
        self._is_at_risk = False  # see Stop
        self._unsaved: list[Copy] = []
        self._listed_any = False
        self._was_refused = False  # a write, since that list was made
        self._listed_at = -inf
        self._listed_for = -1, -1  # the last copy's number, and the bytes written by then
        self._written, self._writing_since, self._was_writing = 0, 0.0, False
        self._copies, self._stalled_since = -1, 0.0
        self._parts: set[tuple[int, int, bool]] = set()  # stored since it began
        self._served = 0  # bytes
        self._served_before = 0  # it began
        self._sizes: dict[int, int] = {}  # of all that it has held since, by key
        self._held, self._counted_to = 0, -1  # their sum, and the last copy's number then

    def begin(self, released: bool, is_at_risk: bool = False) -> None:
        self._is_at_risk |= is_at_risk
        self._released |= released
        self.deadline = min(self.deadline, self._store.now + self._timeout)
        self._halfway = min(self._halfway, self._store.now + self._timeout / 2)
        self._listed_at = -inf

    def part_stored(self, stored: PartStored) -> None:
        """Each counts once, so a store that keeps failing the same result is no progress."""
        part = stored.key, stored.part, stored.is_reread
        if self.deadline < inf and part not in self._parts:
            self._parts.add(part)
            self._put_off()

    def has_served(self, served: int) -> None:
        """One result may take any time to reach a peer, so its bytes count as they leave."""
        store = self._store
        if self.deadline == inf:
            self._served_before = served
        elif served > self._served:
            if self._counted_to != store.last_number:
                self._sizes.update((copy.key, copy.size) for copy in store.copies.values())
                self._held, self._counted_to = sum(self._sizes.values()), store.last_number
            if served - self._served_before <= MOST_SENDINGS * self._held:
                self._put_off()
        self._served = served

    def _put_off(self) -> None:
        if self.is_patient and not self._released:
            self.deadline = self._store.now + self._timeout

    def advance(self, has_tasks: bool) -> bool:
        """True once the worker may exit."""
        store = self._store
        if self._running() or len(store.copies) < self._copies:
            self._put_off()
        if not self._released and store.now >= self.deadline:
            self._is_overdue = True
            self.begin(released=True)
        if not (self._released or store.connected or store.copies or has_tasks):
            return True  # with anything to hand over, it waits for the scheduler to come back
        if has_tasks or len(store.copies) != self._copies:
            self._copies, self._stalled_since = len(store.copies), store.now
        is_stalled = store.now > self._stalled_since + QUIET_SECONDS
        if is_stalled and not (self._released or self._has_warned):
            self._has_warned = True
            if held := sum(map(self._is_wanted, store.copies.values())):
                store.effects.append(Stranded(held, self.deadline - store.now))
        doubt_begins = min(self._halfway, self._stalled_since + STALLED_SECONDS)
        in_doubt = not store.connected or store.now > doubt_begins
        is_saved = (self._released or in_doubt) and self._save()
        is_hung = self._is_disk_hung()
        return self._released and (is_saved or (is_hung and store.now >= self.deadline))

    def _is_disk_hung(self) -> bool:
        store = self._store
        if store.progress != self._written or not self._was_writing:
            self._written, self._writing_since = store.progress, store.now
        self._was_writing = bool(store.leaving)
        patience = HUNG_SECONDS + min(store.leaving, LARGEST_WRITE) / LEAST_RATE
        return bool(store.leaving) and store.now > self._writing_since + patience

    def _save(self) -> bool:
        """Starts some writes. True once everything that the disk will take is on it."""
        store = self._store
        self._write_listed()
        # Tasks may have ended since the list was made, and writes may have made room to pack in.
        has_more = self._released and self._listed_for != (store.last_number, store.progress)
        if not (self._unsaved or store.leaving) and (has_more or store.now > self._listed_at + 1):
            self._listed_at, self._listed_for = store.now, (store.last_number, store.progress)
            self._unsaved = [copy for copy in store.copies.values() if self._is_unsaved(copy)]
            self._was_refused, self._listed_any = False, bool(self._unsaved)
            self._write_listed()
        self._was_refused |= self._listed_any and store.disk.error not in ("", AT_LIMIT)
        tries_again = self._was_refused and store.now < self.deadline
        return not (self._unsaved or store.leaving or tries_again)

    def _write_listed(self) -> None:
        store = self._store
        while self._unsaved and not store.leaving:
            for copy in self._unsaved[-WRITES_AT_ONCE:]:
                if copy.busy or not self._is_unsaved(copy):
                    continue
                if copy.packed >= 0:
                    store.flush(copy)
                elif copy.data is None or store.pack(copy):
                    copy.elsewhere = False  # the other holders may be leaving too
                    store.push_out(copy)
            del self._unsaved[-WRITES_AT_ONCE:]

    def exit(self, is_dismissed: bool, killed: int) -> Exit:
        """The scheduler lets a worker go with results that can't be pickled, which end with it."""
        wanted = list(filter(self._is_wanted, self._store.copies.values()))
        unsaved = sum(map(self._is_unsaved, wanted))
        left = len(wanted) if self._is_overdue else sum(copy.stays for copy in wanted)
        left = max(unsaved, 0 if is_dismissed else left)
        in_folder = len(wanted) if self._is_overdue or self._is_at_risk else 0
        return Exit(unsaved, self._store.disk.error, left, in_folder, killed)

    def _is_wanted(self, copy: Copy) -> bool:
        return bool(copy.number) or copy in self._store.unclaimed

    def _is_unsaved(self, copy: Copy) -> bool:
        is_written = copy.packed < 0 <= copy.disk and copy.busy is not Busy.WRITING
        return self._is_wanted(copy) and not is_written
