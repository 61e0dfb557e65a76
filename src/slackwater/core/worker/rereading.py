"""Deals with reads of the spill disk that fail or hang. Neither says anything of the bytes."""

from __future__ import annotations

from slackwater.core.worker.effects import Busy, Copy, Read
from slackwater.core.worker.events import Checked, Loaded
from slackwater.core.worker.store import Store
from slackwater.core.worker.vouching import Vouching
from slackwater.protocol import workers as link
from slackwater.protocol.pauses import HUNG_DISK

UNREADABLE_SECONDS = 20.0  # for which a copy, or the whole disk, is waited for
RETRY_SECONDS = 1.0
BACKING_OFF = 0.1  # of the time that a copy has been set aside, between tries at it
CHECKS_AT_ONCE = 64


class Rereading:
    """A failed read is tried again. A copy that stays unreadable is *set aside*.

    It is then off the record and out of the index, so the cluster carries on without it. Its
    bytes and its row in the catalogue stay, and it is offered again once it can be read.
    """

    def __init__(self, store: Store, vouching: Vouching) -> None:
        self._store = store
        self._vouching = vouching
        self._failing: dict[Copy, float] = {}  # since when
        self._disk_failing_since: float | None = None  # with no read that succeeded
        self._to_read: list[Copy] = []  # these keep their space in memory meanwhile
        self._aside = store.aside
        self._checking: set[Copy] = set()  # of those
        self._retry_at = 0.0

    def loaded(self, loaded: Loaded) -> None:
        copy = loaded.copy
        self._note(copy, loaded.intact is not None)
        if copy in self._aside:
            self._unread(copy)
        elif loaded.intact is None:
            self._to_read.append(copy)
        else:
            self._store.loaded(copy, loaded.intact)

    def checked(self, checked: Checked) -> None:
        copy = checked.copy
        if not copy.ready:
            self._note(copy, checked.on_disk is not None)
        self._vouching.checked(copy, checked.in_memory, checked.on_disk)
        if copy in self._checking:
            self._checking.remove(copy)
            if checked.on_disk is not None:
                self._take_back(copy, checked.on_disk)
                self._retry_at = 0.0

    def hung(self) -> None:
        """No read has ended for UNREADABLE_SECONDS."""
        store = self._store
        store.disk.failed(HUNG_DISK, store.now)
        for copy in [each for each in store.copies.values() if each.disk >= 0]:
            if copy.ready:
                store.damaged_on_disk(copy)
            elif copy.number or copy.busy:
                self._set_aside(copy)

    def advance(self) -> None:
        store = self._store
        if store.now < self._retry_at or not (self._failing or self._to_read or self._aside):
            return
        self._retry_at = store.now + RETRY_SECONDS
        again, self._to_read = self._to_read, []
        for copy in again:
            if store.has(copy) and copy.key in store.uses:
                store.effects.append(Read(copy))
            else:
                self._unread(copy)
        self._failing = {c: at for c, at in self._failing.items() if store.has(c) and not c.ready}
        for copy in self._failing:
            if copy.busy is Busy.NO:
                self._vouching.doubt(copy)
        if not self._checking:
            self._check_some_aside()

    def _check_some_aside(self) -> None:
        """In turn, so that those which stay unreadable keep no others waiting."""
        store = self._store
        for copy, (_, due) in self._aside.items():
            if due <= store.now and not (copy.busy or copy.key in store.copies):
                self._checking.add(copy)
                self._vouching.doubt(copy)
                if len(self._checking) == CHECKS_AT_ONCE:
                    break
        for copy in sorted(self._checking, key=lambda each: each.disk):
            since, _ = self._aside.pop(copy)
            self._aside[copy] = since, store.now + BACKING_OFF * (store.now - since)

    def _note(self, copy: Copy, was_read: bool) -> None:
        now = self._store.now
        if was_read:
            self._disk_failing_since = None
            self._failing.pop(copy, None)
        elif self._store.has(copy):
            if self._disk_failing_since is None:
                self._disk_failing_since = now
            since = min(self._failing.setdefault(copy, now), self._disk_failing_since)
            if now - since > UNREADABLE_SECONDS:
                self._set_aside(copy)

    def _unread(self, copy: Copy) -> None:
        """Gives up a Read that has ended."""
        store = self._store
        store.stop_reading(copy)
        store.unload(copy)
        store.rest(copy, used=False)

    def _set_aside(self, copy: Copy) -> None:
        store = self._store
        self._aside[copy] = store.now, store.now
        copy.pins += 1
        store.damaged(copy, may_return=True)

    def _take_back(self, copy: Copy, is_whole: bool) -> None:
        store, other = self._store, self._store.copies.get(copy.key)
        if is_whole and other is not None:
            return  # until that has gone, since it may be of a generation that is refused
        del self._aside[copy]
        if is_whole:
            store.insert(copy)
            store.announce(copy)
            store.outbox.append(link.Spilled([copy.key], []))
        else:
            store.outbox.append(link.Damaged(copy.key, 0))
        store.unpin(copy, used=False)
