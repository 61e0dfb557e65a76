"""The shape of one broadcast: who has or is receiving the result, and who follows whom."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Container
from heapq import heappop, heappush
from itertools import chain, islice

from slackwater.core.replicas.tuning import RECEIVERS, SENDERS_COMPARED
from slackwater.core.state.records import Worker

End = Worker | str  # of a link: a worker within its machine, and else the whole machine
OTHER_ZONE = 2  # the greatest distance


class Relays:
    """A forest whose roots are holders or the scheduler. Nobody ever follows its own follower.

    Being a member only lets a worker serve. Who holds a copy is `Cluster`'s record alone.
    """

    def __init__(self, key: int, fanout: int) -> None:
        self.fanout = fanout  # the machines of its zone that one sends to, and one of another
        self.turns: dict[Worker, int] = {}  # each receiver's latest Source
        self._key = key
        self._members: dict[str, dict[Worker, None]] = {}  # by machine
        self._spare: defaultdict[str, dict[Worker, None]] = defaultdict(dict)  # for their own
        self._zones: dict[str, str] = {}  # of each machine
        # The machines that can send to one more in their own zone, and to one in another.
        self._exporters: defaultdict[str, dict[str, None]] = defaultdict(dict)
        self._crossers: dict[str, None] = {}
        self._crossing: Counter[str] = Counter()  # the part of `_serving` that is in other zones
        self._serving: Counter[End] = Counter()
        self._senders: dict[Worker, Worker] = {}
        # By address, since a request that is on its way reaches whoever is there by then.
        self._followers: dict[str, dict[Worker, None]] = {}
        self._suspects: set[End] = set()
        self._accusers: dict[End, End] = {}  # the first that each was too slow for
        self._lagged: defaultdict[End, set[End]] = defaultdict(set)  # whom each lagged behind
        self._unserved: set[Worker] = set()  # receivers that have heard nothing from a sender
        # Where each zone's line would best be cut: a heap, with its half first, then its quarters.
        self._cuts: defaultdict[str, list[tuple[int, int, Worker]]] = defaultdict(list)
        self._lengths: Counter[str] = Counter()

    def add(self, worker: Worker) -> None:
        self._members.setdefault(worker.host, {})[worker] = None
        self._refresh(worker)

    def remove(self, worker: Worker) -> None:
        if worker in (members := self._members.get(worker.host, {})):
            del members[worker]
            if not members:
                del self._members[worker.host]
            self._refresh(worker)
        self._suspects.discard(worker)
        self._accusers.pop(worker, None)

    def attach(self, receiver: Worker, sender: Worker | None) -> None:
        if sender is not None:
            self._senders[receiver] = sender
            self._followers.setdefault(sender.address, {})[receiver] = None
            self._count(sender, receiver, +1)
            if sender.host != receiver.host and self._key not in sender.held:
                place = self._lengths[receiver.zone] = self._lengths[receiver.zone] + 1
                heappush(self._cuts[receiver.zone], (-(place & -place), place, receiver))
        self.add(receiver)

    def release(self, receiver: Worker) -> None:
        """Frees its place behind its sender, for as long as it has no other."""
        if (sender := self._senders.pop(receiver, None)) is not None:
            del self._followers[sender.address][receiver]
            if not self._followers[sender.address]:
                del self._followers[sender.address]
            self._count(sender, receiver, -1)

    def detach(self, receiver: Worker) -> None:
        self.release(receiver)
        del self.turns[receiver]
        self._unserved.discard(receiver)

    def followers(self, sender: Worker) -> list[Worker]:
        """Those on other machines come first, since more depends on them."""
        followers = self._followers.get(sender.address, ())
        return sorted(followers, key=lambda each: each.host == sender.host)

    def choose(
        self, receiver: Worker, tried: Container[str], avoid: Worker | None
    ) -> Worker | None:
        """A sender with a place free: one that is near, then not suspect, and then a holder."""
        behind = [receiver]
        for each in behind:
            behind += self._followers.get(each.address, ())
        barred = {*behind, avoid}
        skipped = {receiver.host, avoid.host if avoid else ""}
        abroad = (host for host in self._crossers if self._zones[host] != receiver.zone)
        far = (
            chain.from_iterable(self._members[host] for host in hosts if host not in skipped)
            for hosts in (
                self._exporters[receiver.zone],
                abroad if len(self._exporters) > 1 else (),
            )
        )
        usable = (
            (each for each in some if each not in barred and each.address not in tried)
            for some in (self._spare[receiver.host], *(filter(self._exports, each) for each in far))
        )
        return min(
            (each for some in usable for each in islice(some, SENDERS_COMPARED)),
            key=lambda each: (
                each.unreachable,
                _distance(each, receiver),
                _end_of_link(each, receiver) in self._suspects,
                self._key not in each.held,
            ),
            default=None,
        )

    def take_over(self, holder: Worker) -> Worker | None:
        """A receiver for a holder whose link is free, from behind one that is still receiving."""
        cuts, key = self._cuts[holder.zone], self._key
        is_free = holder.host in self._exporters[holder.zone] and holder.host not in self._suspects
        if not is_free or holder not in self._members[holder.host] or key not in holder.held:
            return None
        while cuts and not (holder.unreachable or key in holder.on_disk):
            sender = self._senders.get(receiver := heappop(cuts)[-1])
            if sender and sender.host != receiver.host and key not in sender.held:
                return receiver
        return None

    def has_better(self, receiver: Worker, sender: Worker) -> bool:
        """A move is not free: a copy on disk is read from its start, and a far one takes a link."""
        other = self.choose(receiver, (), sender)
        if other is None or _distance(sender, receiver) < _distance(other, receiver):
            return False
        return _end_of_link(other, receiver) not in self._suspects

    def culprits(self, receiver: Worker, sender: Worker | None, silent: bool) -> list[Worker]:
        """Who goes to the end of the line for a link that fails. Either end may be the cause.

        Silence is put down to the sender. Slowness is put down to the receiver, and then to the
        sender if moving that has not helped. One that lags behind two senders is itself slow, and
        only tries each holder once.
        """
        if sender is None:
            return []
        near, far = _end_of_link(receiver, sender), _end_of_link(sender, receiver)
        found = {}
        if silent or self._is_slow(near, far, self._key in sender.held):
            found[far] = sender
        if not found or (silent and receiver in self._unserved):
            found[near] = receiver
        if silent:
            self._unserved.add(receiver)
        self._suspects.update(found)
        return list(found.values())

    def _is_slow(self, near: End, far: End, is_holder: bool) -> bool:
        """Notes that `near` lags behind `far`, and says whether to blame `far`."""
        is_last = near in self._suspects and not self._serving[near]
        is_accused = self._accusers.setdefault(far, near) != near or far in self._suspects
        self._lagged[near].add(far)
        if len(self._lagged[near]) > 1:
            return is_last and is_holder
        return is_last or is_accused

    def _exports(self, worker: Worker) -> bool:
        """Only the one that brings it in does, so that moving it moves the machine."""
        sender = self._senders.get(worker)
        return sender is None or sender.host != worker.host

    def _count(self, sender: Worker, receiver: Worker, change: int) -> None:
        self._serving[_end_of_link(sender, receiver)] += change
        if _distance(sender, receiver) == OTHER_ZONE:
            self._crossing[sender.host] += change
        self._refresh(sender)

    def _refresh(self, worker: Worker) -> None:
        host = worker.host
        if worker in self._members.get(host, ()) and self._serving[worker] < RECEIVERS:
            self._spare[host][worker] = None
        else:
            self._spare[host].pop(worker, None)
        zone, crossing = self._zones.setdefault(host, worker.zone), self._crossing[host]
        for hosts, has_place in (
            (self._exporters[zone], self._serving[host] - crossing < self.fanout),
            (self._crossers, not crossing),
        ):
            if host in self._members and has_place:
                hosts[host] = None
            else:
                hosts.pop(host, None)


def _distance(worker: Worker, other: Worker) -> int:
    return 0 if worker.host == other.host else 1 if worker.zone == other.zone else OTHER_ZONE


def _end_of_link(worker: Worker, other: Worker) -> End:
    return worker if worker.host == other.host else worker.host
