"""Replaces a bundle that version 0.3 spilled by its members' results: see `scheduler.old_tiles`."""

from __future__ import annotations

from collections import deque

from slackwater.core.worker.effects import Catalogue, Copy, TakeApart
from slackwater.core.worker.events import TakenApart
from slackwater.core.worker.store import Store
from slackwater.protocol import workers as link


class Unbundling:
    """A bundle leaves the index at once, as its key is also its first member's. It stays on disk
    and in the catalogue until all its members are there."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._queue: deque[Copy] = deque()  # the first is being taken apart

    def ask(self, order: link.Unbundle) -> None:
        store = self._store
        if (bundle := store.copies.get(order.key)) is None or bundle.number != order.copy:
            store.outbox.append(link.Unbundled(order.key, 0, []))
            return
        bundle.pins += 1
        store.delete(bundle)
        self._queue.append(bundle)
        if len(self._queue) == 1:
            store.effects.append(TakeApart(bundle))

    def reserve(self, member: Copy) -> bool:
        """Gives a member its place on disk, if there is room."""
        if (start := self._store.reserve_disk(member.size)) is not None:
            member.disk = start
        return start is not None

    def put_off(self, members: list[Copy]) -> None:
        """The first bundle can't be read just now, so the others go before it."""
        for member in members:
            self._store.free_disk(member)
        self._queue.rotate(-1)
        self._store.effects.append(TakeApart(self._queue[0]))

    def ended(self, end: TakenApart) -> None:
        """`listed` must follow, once the catalogue has their rows."""
        store, bundle = self._store, self._queue[0]
        for member in reversed(end.members):  # the first one's row hides the bundle's
            if not end.intact or member.key in store.copies:
                store.free_disk(member)
                continue
            member.recorded_by = bundle.recorded_by
            store.insert(member)
            store.number(member)
            store.effects.append(
                Catalogue(member, member.disk, member.recorded_by or store.scheduler)
            )

    def listed(self, members: list[Copy]) -> None:
        store, bundle = self._store, self._queue.popleft()
        kept = (each for each in members if store.has(each) and each.number)
        held = [link.Held(e.key, e.number, e.size, e.checksum, -1, True) for e in kept]
        store.outbox.append(link.Unbundled(bundle.key, bundle.checksum, held))
        store.unpin(bundle)
        if self._queue:
            store.effects.append(TakeApart(self._queue[0]))
