"""The two thresholds: past `spill_at` a worker spills, and past `pause_at` it pauses."""

from __future__ import annotations

from collections.abc import Callable

from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.pauses import FULL_OF_TASKS, HUNG_DISK, SLOW_DISK
from slackwater.protocol.workers import Health

STALL_SECONDS = 2.0  # by which a pause may outlast twice the usual time of its writes
LONGEST_BRIEF_PAUSE = 15.0  # whatever its writes usually take
HUNG_SECONDS = 2.0  # for which word of a hung disk holds; it is repeated at each tick
OUT_OF_ROOM_SECONDS = 1.0  # at least, so that a task that it refused can go to another worker


class Pausing:
    """Keeps `health.paused` set whenever the node is past `pause_at`, whatever its disk is doing.

    Most pauses end as soon as the disk has caught up, and the queue waits for that. A pause that
    lasts, or that the disk can't end, is a stall, and so is a task's long wait for the disk. The
    queue is then handed back.
    """

    def __init__(
        self, settings: WorkerSettings, store: Store, slots: Slots, changed: Callable[[], None]
    ) -> None:
        """`changed` is called when a pause begins, becomes a stall, or ends."""
        self.health = Health()
        self._spill_at, self._pause_at = settings.spill_at, settings.pause_at
        self._resume_at = (settings.spill_at + settings.pause_at) / 2
        self._store = store
        self._slots = slots
        self._changed = changed
        self._since = self._counted_until = 0.0
        self._spilled_before = 0
        self._hung_until = 0.0

    @property
    def excess_to_spill(self) -> int:
        """Counts what tasks are expected to take too, so that the disk starts in time."""
        return self._excess(self._spill_at) + self._slots.foreseen

    @property
    def excess_to_pause(self) -> int:
        return self._excess(self._pause_at)

    @property
    def queue_depth(self) -> int | None:
        """How many of the tasks that were taken before a pause may be got ready or started.

        While the disk is ending a pause, they all wait. Otherwise the first goes ahead, since
        only a task's end can free memory. With no pause there is no limit.
        """
        if not self.health.paused:
            return None
        return 0 if self._store.leaving else 1

    def update(self, blocked: bool) -> None:
        """Spills, pauses and resumes. `blocked` says that a task is waiting for memory."""
        store, health = self._store, self.health
        if health.paused:
            health.paused_seconds += store.now - self._counted_until
        self._counted_until = store.now
        if not (health.paused or (blocked and store.leaving)):
            self._since, self._spilled_before = store.now, store.spilled
        if store.now < self._hung_until:
            return
        past = False
        # Results leave the reach of threads if they can. That room still counts as free.
        if self.excess_to_spill + self._slots.exposed > 0:
            if health.paused or self._is_past_pause_at():
                store.evict(self._excess(self._resume_at))
            store.evict(self.excess_to_spill + self._slots.exposed, idly=True)
            past = self._is_past_pause_at()
        if past and store.disk.error and not store.leaving and not health.out_of_room:
            self.out_of_room(f"memory is full, and {store.disk.error}")
        elif past and not health.paused:
            self._set("memory is nearly full")
        elif health.paused and not past and self._may_resume():
            self._set("")
        elif (health.paused or store.leaving) and store.now - self._since > self._patience():
            self._stall()

    def out_of_room(self, reason: str) -> None:
        """Stalls at once, because nothing more can leave memory."""
        self._set(self._store.explain(reason), stalled=True, out_of_room=True)

    def disk_bars_all(self, reason: str = HUNG_DISK) -> None:
        """Stalls, since the disk lacks what every task needs. Or else it hangs, and the memory
        that reads and writes have taken may never be free again."""
        is_hung = self.health.paused == HUNG_DISK and self._store.now < self._hung_until
        if reason == HUNG_DISK or not is_hung:
            self._hung_until = self._store.now + HUNG_SECONDS
            if self.health.paused != reason:
                self._set(reason, stalled=True, out_of_room=reason != HUNG_DISK)

    def _excess(self, share: float) -> int:
        """Bytes past a share of usable memory. Negative if it is short of that share."""
        ledger = self._store.ledger
        return ledger.arena.used + ledger.heap + self._slots.held - int(ledger.usable * share)

    def _is_past_pause_at(self) -> bool:
        """An empty node never is, or one whose idle processes alone pass it could never work."""
        return self.excess_to_pause > 0 and (self._slots.has_tasks or bool(self._store.copies))

    def _may_resume(self) -> bool:
        store = self._store
        if not self.health.out_of_room:
            disk_moves = store.spilled > self._spilled_before or not self.health.stalled
            return not store.leaving or (disk_moves and self._excess(self._resume_at) <= 0)
        settled = not (store.leaving or store.disk.error or self._slots.has_tasks)
        relieved = settled or self.excess_to_spill <= 0
        return relieved and store.now - self._since > OUT_OF_ROOM_SECONDS

    def _patience(self) -> float:
        """A disk at its usual pace, however slow, only sets the pace of tasks."""
        store, rate = self._store, self.health.disk_rate
        usual = (store.spilled - self._spilled_before + store.leaving) / rate if rate else 0.0
        return min(STALL_SECONDS + 2 * usual, LONGEST_BRIEF_PAUSE)

    def _stall(self) -> None:
        store, health = self._store, self.health
        if not (store.leaving or store.in_flight or self._slots.has_tasks or health.out_of_room):
            self.out_of_room("memory is full, and holds too many results")
        elif not health.stalled:
            self._set(SLOW_DISK if store.leaving else FULL_OF_TASKS, stalled=True)

    def _set(self, reason: str, stalled: bool = False, out_of_room: bool = False) -> None:
        health, now = self.health, self._store.now
        if not health.paused:
            self._counted_until = now
        health.paused, health.stalled, health.out_of_room = reason, stalled, out_of_room
        if stalled:
            self._since, self._spilled_before = now, self._store.spilled
        self._changed()
