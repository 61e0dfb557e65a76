"""Chooses a source for each fetch at the moment it is made.

A large result spreads through a tree: it enters each machine once, and every new holder
becomes a sender. No holder has more than a few receivers at a time.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from itertools import islice

from slackwater.core.replicas.tuning import RECEIVERS, SENDERS_COMPARED, TREE_BYTES
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.workers import Source

SCHEDULER = ""  # in place of an address


class _Tree:
    """Who has one result, who is sending it, and who waits for it."""

    def __init__(self) -> None:
        self.holders: dict[str, dict[Worker, None]] = {}  # by machine
        self.spare: defaultdict[str, dict[Worker, None]] = defaultdict(dict)
        self.exporters: dict[str, None] = {}  # machines that can take another remote receiver
        self.serving: Counter[Worker | str] = Counter()  # by holders and machines
        self.waiting: dict[str, dict[Worker, None]] = {}
        self.unseeded: dict[str, None] = {}  # machines with waiters, no copy and none coming
        self.seeding: dict[str, Worker] = {}
        self.receivers: set[Worker] = set()

    def add(self, worker: Worker) -> None:
        self.holders.setdefault(worker.host, {})[worker] = None
        self.unseeded.pop(worker.host, None)
        self.refresh(worker)

    def remove(self, worker: Worker) -> None:
        if worker in (holders := self.holders.get(worker.host, {})):
            del holders[worker]
            if not holders:
                del self.holders[worker.host]
            self.refresh(worker)

    def refresh(self, worker: Worker) -> None:
        host = worker.host
        if worker in self.holders.get(host, ()) and self.serving[worker] < RECEIVERS:
            self.spare[host][worker] = None
        else:
            self.spare[host].pop(worker, None)
        if host in self.holders and self.serving[host] < RECEIVERS:
            self.exporters[host] = None
        else:
            self.exporters.pop(host, None)

    def count(self, sender: Worker, receiver: Worker, change: int) -> None:
        self.serving[sender if sender.host == receiver.host else sender.host] += change
        self.refresh(sender)


class Transfers:
    """Answers every Locate with one Source, at once or when a sender comes free."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._trees: dict[int, _Tree] = {}
        self._tried: dict[tuple[Worker, int], set[str]] = {}

    def locate(self, worker: Worker, key: int, checksum: int, failed: str | None) -> None:
        tried = self._tried.get((worker, key), set())
        self.end(worker, key)
        result = self._cluster.result(key)
        if result is None or not result.ready or result.checksum != checksum:
            self._cluster.tell(worker, Source(key, None))
        elif failed is not None:
            self._tried[worker, key] = tried = set() if failed == SCHEDULER else tried | {failed}
            self._start(result, worker, self._any_holder(result, worker, tried))
        elif result.size < TREE_BYTES or not (result.hot or result.refs > RECEIVERS):
            self._start(result, worker, self._any_holder(result, worker, tried))
        else:
            if (tree := self._trees.get(key)) is None:
                tree = self._trees[key] = _Tree()
                for holder in result.holders or ():
                    tree.add(holder)
            worker.incoming[key] = None
            tree.waiting.setdefault(worker.host, {})[worker] = None
            self._serve(result, tree, worker.host)

    def end(self, worker: Worker, key: int) -> None:
        """A worker's fetch is over, one way or another."""
        self._tried.pop((worker, key), None)
        if key not in worker.incoming:
            return
        if sender := worker.incoming.pop(key):
            sender.sending -= 1
        if (tree := self._trees.get(key)) is None:
            return
        result = self._cluster.result(key)
        assert result is not None, "a tree ends with its result"
        tree.waiting.get(worker.host, {}).pop(worker, None)
        if tree.seeding.get(worker.host) is worker:
            del tree.seeding[worker.host]
        if worker in tree.receivers:
            tree.receivers.remove(worker)
            if sender is not None:
                tree.count(sender, worker, -1)
                self._serve(result, tree, sender.host)
        self._serve(result, tree, worker.host)
        if not result.hot and not tree.receivers and not tree.waiting:
            del self._trees[key]

    def gained(self, result: Result, worker: Worker) -> None:
        if tree := self._trees.get(result.key):
            tree.add(worker)
            self._serve(result, tree, worker.host)

    def lost(self, result: Result, worker: Worker) -> None:
        if tree := self._trees.get(result.key):
            tree.remove(worker)
            self._serve(result, tree, worker.host)

    def gone(self, result: Result) -> None:
        """A result no longer exists, so nobody may go on waiting for it."""
        if tree := self._trees.pop(result.key, None):
            for waiting in tree.waiting.values():
                for worker in waiting:
                    del worker.incoming[result.key]
                    self._cluster.tell(worker, Source(result.key, None))

    def left(self, worker: Worker) -> None:
        for key in list(worker.incoming):
            self.end(worker, key)

    def _any_holder(self, result: Result, worker: Worker, tried: set[str]) -> Worker | None:
        """None stands for the scheduler, which has literals and tiny results, and relays."""
        if result.data is not None or len(tried) > RECEIVERS:
            return None
        holders = (h for h in reversed(result.holders or {}) if h.address not in tried)
        return min(
            (holder for holder in islice(holders, SENDERS_COMPARED) if holder is not worker),
            key=lambda holder: (
                holder.unreachable,
                holder.sending + 2 * (holder.host != worker.host),
            ),
            default=None,
        )

    def _serve(self, result: Result, tree: _Tree, host: str) -> None:
        waiting = tree.waiting.get(host, {})
        while waiting and tree.spare[host]:
            self._branch(result, tree, next(iter(waiting)), next(iter(tree.spare[host])))
        if not waiting:
            tree.waiting.pop(host, None)
            tree.unseeded.pop(host, None)
        elif host not in tree.holders and host not in tree.seeding:
            tree.unseeded[host] = None
        while tree.unseeded:
            if tree.exporters:
                senders = tree.holders[next(iter(tree.exporters))]
                sender = min(islice(senders, SENDERS_COMPARED), key=lambda holder: holder.sending)
            elif result.literal and not tree.holders and len(tree.seeding) < RECEIVERS:
                sender = None
            else:
                return
            target = next(iter(tree.unseeded))
            del tree.unseeded[target]
            tree.seeding[target] = receiver = next(iter(tree.waiting[target]))
            self._branch(result, tree, receiver, sender)

    def _branch(self, result: Result, tree: _Tree, receiver: Worker, sender: Worker | None) -> None:
        del tree.waiting[receiver.host][receiver]
        tree.receivers.add(receiver)
        if sender is not None:
            tree.count(sender, receiver, +1)
        self._start(result, receiver, sender)

    def _start(self, result: Result, receiver: Worker, sender: Worker | None) -> None:
        receiver.incoming[result.key] = sender
        if sender is not None:
            sender.sending += 1
        self._cluster.tell(receiver, Source(result.key, sender.address if sender else SCHEDULER))
