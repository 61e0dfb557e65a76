"""Fetches the copies that the scheduler asks for, as room allows. Tasks always come first."""

from __future__ import annotations

from slackwater.core.worker.effects import GATHER_WINDOW, Busy
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.core.worker.pausing import Pausing
from slackwater.core.worker.reclaiming import reclaim
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol import workers as link
from slackwater.protocol.tasks import Input

ACQUIRE_SECONDS = 10.0  # without room, after which the scheduler had better ask another worker


class Acquiring:
    """Ends every Acquire in a fetch or a Declined."""

    def __init__(self, store: Store, slots: Slots, pausing: Pausing) -> None:
        self.pending: list[tuple[link.Acquire, float]] = []  # with their deadlines
        self._store = store
        self._slots = slots
        self._pausing = pausing

    def ask(self, acquire: link.Acquire) -> None:
        if self._pausing.health.paused and acquire.key not in self._store.copies:
            self._store.outbox.append(link.Declined(acquire.key))
        else:
            self.pending.append((acquire, self._store.now + ACQUIRE_SECONDS))

    def advance(self, tasks_wait: bool) -> None:
        self.pending = [each for each in self.pending if not self._settle(*each, tasks_wait)]

    def decline_all(self) -> None:
        self._store.outbox.extend(link.Declined(acquire.key) for acquire, _ in self.pending)
        self.pending.clear()

    def _settle(self, acquire: link.Acquire, deadline: float, tasks_wait: bool) -> bool:
        """Starts or declines one. False if it must wait."""
        store, size = self._store, footprint(acquire.size) + COPY_BOOKKEEPING
        ledger, copy = store.ledger, store.copies.get(acquire.key)
        if copy is not None and copy.checksum == acquire.checksum:
            copy.recorded_by = copy.recorded_by or acquire.recorded_by
            if copy.number and acquire.recorded_by:
                store.outbox.append(link.Inherited(copy.key, copy.checksum))
                return True
            if copy.busy >= Busy.LOCATING:
                copy.asked_for = True
                return True
            if not (copy.number or copy.assembled):
                store.announce(copy)  # struck from the record, but still here
                return True
        elif copy is not None and copy in store.unclaimed and copy.key not in store.uses:
            store.displace(copy)
            copy = None
        beside = copy is not None and copy.checksum != acquire.checksum and acquire.recorded_by != 0
        if beside:
            others = store.displaced.get(acquire.key, ())
            copy = next((each for each in others if each.checksum == acquire.checksum), None)
            if copy is not None and copy in store.unclaimed:
                store.outbox.append(link.Inherited(acquire.key, copy.checksum))
                return True
        fits = size < (ledger.usable if acquire.to_disk else -self._pausing.excess_to_spill)
        may_skip_memory = acquire.to_disk and store.disk.takes_pages and not acquire.recorded_by
        if skips_memory := may_skip_memory and not fits:
            fits, size = True, GATHER_WINDOW + COPY_BOOKKEEPING
        if copy is not None or not fits or store.now > deadline:
            self._store.outbox.append(link.Declined(acquire.key))
            return True
        if tasks_wait or self._pausing.health.paused or self._pausing.excess_to_pause > 0:
            return False
        short = size + (self._pausing.excess_to_spill + self._pausing.excess_to_pause) // 2
        if acquire.paced and short > 0 and (store.evict(short) or store.leaving or store.fetching):
            return False  # it comes only as fast as room is made
        if size > ledger.available:
            if acquire.to_disk:  # a copy that must be made, and not only one that may be useful
                # Queued tasks' inputs stay: they would be read back at once, and none would start.
                short, since = size - ledger.available, deadline - ACQUIRE_SECONDS
                reclaim(store, self._slots, short, None, store.uses, since)
            else:
                store.evict(size - ledger.available)
            return False
        if not skips_memory:
            copy = store.bring(acquire.key, acquire.size, acquire.checksum, acquire.hot, beside)
        elif store.bring_to_disk(Input(acquire.key, acquire.size, acquire.checksum)):
            copy = store.copies[acquire.key]
        else:
            store.outbox.append(link.Declined(acquire.key))
            return True
        copy.asked_for, copy.recorded_by = True, acquire.recorded_by
        return True
