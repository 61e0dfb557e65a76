"""The keys that a client holds through futures, and what is known of each."""

from __future__ import annotations

import threading
import weakref
from collections.abc import Callable, Collection, Container, Hashable, Iterable
from concurrent.futures import CancelledError

from slackwater.client.errors import as_exception
from slackwater.client.replies import Bell, locked, wait_until
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Value

Watcher = Callable[[], object]
Watchers = list[tuple[object, Watcher]]  # each with the future that it watches


class Lease:
    """Shared by all the futures of one key. The key is released when this is collected."""

    __slots__ = ("__weakref__", "hold")
    hold: Hold


class Hold(weakref.ref[Lease]):
    """Outlives its lease, and a weak reference is dead before its callback runs, so no thread
    can pick up a key that is on its way to being released."""

    __slots__ = (
        "checksum",
        "failure",
        "has_finished",
        "id",
        "is_reported",
        "is_seen",
        "is_tiny",
        "keys",
        "may_return",
        "status",
        "watchers",
    )
    id: int
    keys: tuple[Hashable, ...]  # more than one where a graph has aliases
    status: str
    checksum: int  # of the generation that the user has been given; 0 before that
    is_tiny: bool  # that generation came inside a message
    failure: Failure | Exception | None
    is_reported: bool  # as failed, by the scheduler, which says so again on each connection
    is_seen: bool  # the user's program may know of its end
    has_finished: bool  # at some time, whatever became of it
    may_return: bool  # it failed after it had finished, so a holder may yet bring it back
    watchers: Watchers | None

    def check(self) -> None:
        """Raises a failure that is final."""
        if self.failure is not None and not self.may_return:
            raise as_exception(self.failure)


def _status_of(failure: Failure | Exception | None) -> str:
    if failure is None:
        return "finished"
    if isinstance(failure, Failure):
        return "cancelled" if failure.cause is Cause.CANCELLED else "error"
    return "cancelled" if isinstance(failure, CancelledError) else "error"


def _meet(some: Collection[Hashable], others: Collection[Hashable]) -> bool:
    fewer, more = sorted((some, others), key=len)
    return any(map(more.__contains__, fewer))


class Holds:
    """Safe to use from any thread. `dropped` is called by the collector, so it may not lock."""

    def __init__(self, dropped: Callable[[Hold], None], refused: Container[int] = ()) -> None:
        self._dropped, self._refused = dropped, refused
        self._lock = threading.RLock()
        self._by_id: dict[int, Hold] = {}
        self._by_key: dict[Hashable, list[Hold]] = {}  # each computation of a key, oldest first
        self._being_named: dict[int, Collection[Hashable]] = {}
        self._named = Bell()

    @locked
    def lease(self, ids: Iterable[int]) -> list[Lease]:
        """Comes before a key is sent, so that news of its end is never missed."""
        leases = []
        by_id, dropped = self._by_id, self._dropped
        for id in ids:
            hold = by_id.get(id)
            lease = None if hold is None else hold()
            if lease is None:
                lease = Lease()
                by_id[id] = lease.hold = hold = Hold(lease, dropped)
                hold.id, hold.keys, hold.status, hold.checksum = id, (), "pending", 0
                hold.failure = hold.watchers = None
                hold.is_seen = False
                hold.may_return = hold.is_tiny = hold.has_finished = hold.is_reported = False
            leases.append(lease)
        return leases

    def begin_naming(self, keys: Collection[Hashable]) -> None:
        """One thread at a time looks a key up and submits it, so that it runs once.

        `keys` is a set or a dict, and must be given to `end_naming`, even if this raises.
        """
        wait_until(lambda: self._try_naming(keys), [self._named], None)

    @locked
    def _try_naming(self, keys: Collection[Hashable]) -> bool:
        if any(_meet(keys, each) for each in self._being_named.values()):
            return False
        self._being_named[id(keys)] = keys
        return True

    @locked
    def end_naming(self, keys: Collection[Hashable]) -> None:
        self._being_named.pop(id(keys), None)
        self._named.ring()

    @locked
    def name(self, keys: Iterable[Hashable], leases: Iterable[Lease]) -> None:
        """Comes after a key is sent, so that no other call shares one that never will be."""
        by_key = self._by_key
        for key, lease in zip(keys, leases, strict=True):
            if key not in (hold := lease.hold).keys:
                hold.keys += (key,)
                by_key.setdefault(key, []).append(hold)

    def with_id(self, id: int) -> Lease | None:
        hold = self._by_id.get(id)
        return None if hold is None else hold()

    def with_key(self, key: Hashable) -> Lease | None:
        """The newest live computation of a user's key, unless it was cancelled or refused."""
        return self._newest(key) if key in self._by_key else None

    @locked
    def _newest(self, key: Hashable) -> Lease | None:
        for hold in reversed(self._by_key.get(key, ())):
            is_void = hold.status == "cancelled" or hold.id in self._refused
            if not is_void and (lease := hold()) is not None:
                return lease
        return None

    def with_keys(self, keys: Iterable[Hashable]) -> dict[Hashable, Lease]:
        """`with_key` for each that has one."""
        known = filter(self._by_key.__contains__, keys)
        return {key: lease for key in known if (lease := self.with_key(key)) is not None}

    @locked
    def keys(self) -> list[Hashable]:
        return list(self._by_key)

    def __len__(self) -> int:
        return len(self._by_key)

    @locked
    def keys_by_id(self) -> dict[int, tuple[Hashable, ...]]:
        return {id: hold.keys for id, hold in self._by_id.items() if hold.keys and hold()}

    @locked
    def forget(self, holds: Iterable[Hold]) -> list[int]:
        """Returns the ids to release: those that have not been leased again since."""
        ids = []
        for hold in holds:
            for key in hold.keys:
                if len(self._by_key[key]) == 1:
                    del self._by_key[key]
                else:
                    self._by_key[key] = [h for h in self._by_key[key] if h is not hold]
            if self._by_id.get(hold.id) is hold:
                del self._by_id[hold.id]
                ids.append(hold.id)
        return ids

    def end(self, ids: Iterable[int], failure: Failure | Exception | None = None) -> None:
        """A finished key can still fail, as when it is cancelled or lost."""
        for _, watcher in self._note_ends(ids, failure):
            watcher()

    @locked
    def _note_ends(self, ids: Iterable[int], failure: Failure | Exception | None) -> Watchers:
        status = _status_of(failure)
        is_loss = status == "error" and isinstance(failure, Failure)
        watchers = []
        for id in ids:
            hold = self._by_id.get(id)
            if hold is not None and (hold.failure is None or hold.may_return):
                had_finished = hold.status == "finished" or hold.may_return
                hold.may_return = had_finished and is_loss
                hold.failure, hold.status = failure, status
                hold.has_finished |= failure is None
                if hold.watchers:
                    watchers += hold.watchers
                    hold.watchers = None
        return watchers

    def report_finished(self, ids: list[int]) -> None:
        """This may be the first news of a retry, if a connection has broken."""
        holds = filter(None, map(self._by_id.get, ids))
        if retried := [hold.id for hold in holds if hold.is_reported]:
            self.revive(retried)
        self.end(ids)

    def report_failed(self, ids: list[int], failure: Failure | Exception) -> None:
        for id in ids:
            if (hold := self._by_id.get(id)) is not None:
                hold.is_reported = True
        self.end(ids, failure)

    @locked
    def reported(self) -> list[int]:
        return [id for id, hold in self._by_id.items() if hold.is_reported]

    @locked
    def revive(self, ids: Iterable[int]) -> None:
        """These keys had failed, and are being tried again."""
        for hold in filter(None, map(self._by_id.get, ids)):
            if hold.status == "error":
                hold.failure, hold.status, hold.may_return = None, "pending", False
                hold.is_reported = False

    def look(self, hold: Hold) -> str:
        """Its status, for the user's program."""
        return hold.status if hold.is_seen else self._see(hold)

    @locked
    def _see(self, hold: Hold) -> str:
        hold.is_seen = hold.is_seen or hold.status == "finished"
        return hold.status

    @locked
    def take_back(self, ids: list[int]) -> list[int]:
        """Those of these lost results that no program has seen finish. They are pending again."""
        holds = filter(None, map(self._by_id.get, ids))
        unseen = [each for each in holds if not (each.is_seen or each.checksum or each.failure)]
        for hold in unseen:
            hold.status = "pending"
        return [hold.id for hold in unseen]

    def deliver(self, values: list[Value]) -> list[int]:
        """Returns the ids that no future has."""
        others, unfinished, by_id = [], [], self._by_id
        for value in values:
            if (hold := by_id.get(value.key)) is None:
                others.append(value.key)
                continue
            hold.checksum, hold.is_tiny = value.checksum, value.data is not None
            if hold.status != "finished":
                unfinished.append(value.key)
        if unfinished:
            self.end(unfinished)
        return others

    @locked
    def delivered(self) -> list[tuple[int, int]]:
        return [(id, hold.checksum) for id, hold in self._by_id.items() if hold.checksum]

    @locked
    def finished(self) -> list[int]:
        return [id for id, hold in self._by_id.items() if hold.has_finished]

    def end_all(self, failure: Exception) -> None:
        self.end(self._ids(), failure)

    def cancel_all(self, reason: CancelledError) -> None:
        """Even the keys that had failed, so that an equal call runs again. None is held after."""
        self.revive(ids := self._ids())
        self.end(ids, reason)
        self._drop(ids)

    @locked
    def _ids(self) -> list[int]:
        return list(self._by_id)

    @locked
    def _drop(self, ids: list[int]) -> None:
        for id in ids:
            self._by_id.pop(id, None)

    def watch(self, hold: Hold, future: object, watcher: Watcher, tells: bool = True) -> None:
        """Calls `watcher` once, when the key has ended. It must be quick, and must not raise.

        Unless it `tells` the user's program, the key may be pending again afterwards.
        """
        if not self._add_watcher(hold, future, watcher, tells):
            watcher()

    @locked
    def _add_watcher(self, hold: Hold, future: object, watcher: Watcher, tells: bool) -> bool:
        hold.is_seen |= tells
        if hold.status != "pending":
            return False
        if hold.watchers is None:
            hold.watchers = []
        hold.watchers.append((future, watcher))
        return True

    @locked
    def unwatch(self, hold: Hold, watcher: Watcher) -> None:
        if hold.watchers:
            hold.watchers = [each for each in hold.watchers if each[1] is not watcher]

    def end_watches(self, hold: Hold, future: object) -> None:
        """One future of a key has been released, so it is done though the key may not be."""
        for watcher in self._take_watchers(hold, future):
            watcher()

    @locked
    def _take_watchers(self, hold: Hold, future: object) -> list[Watcher]:
        watchers = hold.watchers or []
        hold.watchers = [each for each in watchers if each[0] is not future] or None
        return [watcher for watched, watcher in watchers if watched is future]
