"""Chooses a source for each fetch at the moment it is made.

A large result that many want is a *broadcast*: each receiver passes its bytes on as they arrive.
It enters each zone and machine once, and nobody waits for a turn. Whoever fails or lags goes to the
end of the line, and those behind it go on from where they were. A machine that has finished takes
over part of the line. See journal/broadcast.md.
"""

from __future__ import annotations

from collections import Counter
from itertools import count, islice

from slackwater.config.limits import STALL_SECONDS
from slackwater.core.replicas.relays import Relays
from slackwater.core.replicas.tuning import (
    HOP_SECONDS,
    MOBBED,
    MOST_FOLLOWED,
    RECEIVERS,
    SCHEDULER_MOBBED,
    SENDERS_COMPARED,
    TREE_BYTES,
    WATCHED_SECONDS,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.store import IN_STORE
from slackwater.protocol.transfers import PIECE_BYTES
from slackwater.protocol.workers import Source

SCHEDULER = ""  # in place of an address


class Transfers:
    """Answers every Locate with a Source at once. In a broadcast, later ones may replace it."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._trees: dict[int, Relays] = {}
        self._tried: dict[tuple[Worker, int], set[str]] = {}
        self._turns = count(1)
        self._followed: Counter[Worker] = Counter()  # broadcasts that each is receiving

    def locate(self, worker: Worker, key: int, checksum: int, failed: str | None) -> None:
        result = self._cluster.result(key)
        if result is None or not (result.ready or result.holders) or result.checksum != checksum:
            self.end(worker, key)
            self._cluster.tell(worker, Source(key, None))
            return
        if failed is not None:
            tried = self._tried.get((worker, key), set())
            self._tried[worker, key] = set() if failed == SCHEDULER else tried | {failed}
        if (tree := self._tree_for(result, worker)) is None:
            self._start(result, worker, self._any_holder(result, worker))
            return
        turn, sender = tree.turns.get(worker), worker.incoming.get(key)
        self._followed[worker] += turn is None
        if turn and sender and sender.address == failed:
            self._blame(result, tree, worker, silent=True)
        if tree.turns.get(worker) == turn:
            self._place(result, tree, worker, is_asking=True)

    def lagging(self, worker: Worker, key: int, turn: int, silent: bool) -> None:
        tree, result = self._trees.get(key), self._cluster.result(key)
        if tree and result and tree.turns.get(worker) == turn:
            self._blame(result, tree, worker, silent)

    def end(self, worker: Worker, key: int) -> None:
        """A worker's fetch is over, one way or another."""
        self._tried.pop((worker, key), None)
        if sender := worker.incoming.pop(key, None):
            sender.sending -= 1
        if (tree := self._trees.get(key)) is None or worker not in tree.turns:
            return
        result = self._cluster.result(key)
        assert result is not None, "a tree ends with its result"
        tree.detach(worker)
        self._unfollow(worker)
        if key not in worker.held:
            tree.remove(worker)
            for follower in tree.followers(worker):
                self._place(result, tree, follower, avoid=worker)
        elif result.size >= TREE_BYTES:
            for holder in filter(None, (sender, worker)):
                self._share_out(result, tree, holder)
        if not result.hot and not tree.turns:
            del self._trees[key]

    def gained(self, result: Result, worker: Worker) -> None:
        if tree := self._trees.get(result.key):
            tree.add(worker)

    def lost(self, result: Result, worker: Worker) -> None:
        """What it is sending may yet arrive. If not, its followers will ask again."""
        if tree := self._trees.get(result.key):
            tree.remove(worker)

    def gone(self, result: Result) -> None:
        """A result no longer exists, so nobody may go on waiting for the rest of it."""
        key = result.key
        if tree := self._trees.pop(key, None):
            for worker in tree.turns:
                self._unfollow(worker)
                if worker.incoming[key] in tree.turns:
                    self._cluster.tell(worker, Source(key, None))

    def left(self, worker: Worker) -> None:
        """Some of its copies may be on record a little longer. Its address may be the asker's."""
        for key in [key for key in self._trees if key in worker.held]:
            self._trees[key].remove(worker)
        for key in list(worker.incoming):
            self.end(worker, key)

    def _unfollow(self, worker: Worker) -> None:
        self._followed[worker] -= 1
        if not self._followed[worker]:
            del self._followed[worker]

    def _tree_for(self, result: Result, worker: Worker) -> Relays | None:
        """None for an ordinary fetch, which waits for its turn on a link that others share."""
        tree, cluster = self._trees.get(result.key), self._cluster
        if self._followed[worker] >= MOST_FOLLOWED and not (tree and worker in tree.turns):
            return None
        if tree is None and not result.holders and cluster.objects.of(result):
            return None
        if tree is None and self._is_broadcast(result):
            # A chain takes one copy's time and all its hops; a tree takes two copies' time.
            hop = HOP_SECONDS + PIECE_BYTES / cluster.network_rate
            is_chain = len(cluster.hosts) * hop < result.size / cluster.network_rate
            tree = self._trees[result.key] = Relays(result.key, 1 if is_chain else RECEIVERS)
            for holder in result.holders or ():
                if holder.alive:
                    tree.add(holder)
        return tree

    def _is_broadcast(self, result: Result) -> bool:
        """A small result costs its holder a handshake for each fetcher, if not many bytes."""
        if result.size >= TREE_BYTES:
            wanted = max(result.refs, self._cluster.requested_copies.get(result.key, 0))
            return result.hot or wanted > RECEIVERS
        holders = result.holders or {}
        if result.data is None and not holders:  # such as a function that all tasks take
            return min(result.refs, len(self._cluster.workers)) > SCHEDULER_MOBBED
        if not (result.hot and result.data is None):
            return False
        return all(e.sending >= MOBBED for e in islice(reversed(holders), SENDERS_COMPARED))

    def _any_holder(self, result: Result, worker: Worker) -> Worker | None:
        """None stands for the scheduler, which has literals and tiny results, and relays."""
        tried = self._tried.get((worker, result.key), ())
        if result.data is not None or len(tried) > RECEIVERS:
            return None
        holders = (h for h in reversed(result.holders or {}) if h.alive and h.address not in tried)
        return min(
            (holder for holder in islice(holders, SENDERS_COMPARED) if holder is not worker),
            key=lambda holder: (
                holder.unreachable,
                holder.silent,
                holder.has_on_slow_disk(result),
                holder.zone != worker.zone,
                holder.sending + 2 * (holder.host != worker.host),
            ),
            default=None,
        )

    def _blame(self, result: Result, tree: Relays, receiver: Worker, silent: bool) -> None:
        for culprit in tree.culprits(receiver, receiver.incoming[result.key], silent):
            if culprit not in tree.turns:  # a holder, whose other followers may be well served
                if silent or tree.has_better(receiver, culprit):
                    self._place(result, tree, receiver, avoid=culprit)
                continue
            tree.release(culprit)  # its first follower takes its place
            for follower in tree.followers(culprit):
                self._place(result, tree, follower, avoid=culprit)
            self._place(result, tree, culprit)

    def _share_out(self, result: Result, tree: Relays, holder: Worker) -> None:
        """Every hop adds its delays, and a slow one sets the pace for all behind it. So a machine
        that has finished heads a part of the line."""
        while receiver := tree.take_over(holder):
            if holder.address not in self._tried.get((receiver, result.key), ()):
                tree.release(receiver)
                self._attach(result, tree, receiver, holder)

    def _place(
        self,
        result: Result,
        tree: Relays,
        receiver: Worker,
        avoid: Worker | None = None,
        is_asking: bool = False,
    ) -> None:
        """After a second failure only holders are tried, and then the scheduler."""
        tried = self._tried.get((receiver, result.key), set())
        tree.release(receiver)
        sender = tree.choose(receiver, tried, avoid) if len(tried) < RECEIVERS else None
        if sender is None and avoid and not is_asking and avoid in (result.holders or ()):
            sender = avoid  # there is no better
        sender = sender or self._any_holder(result, receiver)
        self._attach(result, tree, receiver, sender, is_asking)

    def _attach(
        self,
        result: Result,
        tree: Relays,
        receiver: Worker,
        sender: Worker | None,
        is_asking: bool = False,
    ) -> None:
        tree.attach(receiver, sender)
        if is_asking or sender is not receiver.incoming[result.key]:
            tree.turns[receiver] = turn = next(self._turns)
            rate = self._cluster.network_rate
            sent = tree.fanout + self._cluster.domains.has_zones
            streams = sent * max(self._followed[receiver], self._followed[sender or receiver])
            share = max(streams, len(receiver.incoming))  # of either end's link
            expected = rate / share
            if result.size <= WATCHED_SECONDS * rate:  # only a sick link is worth a move
                expected = min(expected, result.size / STALL_SECONDS)
            self._start(result, receiver, sender, turn, expected)

    def _start(
        self,
        result: Result,
        receiver: Worker,
        sender: Worker | None,
        turn: int = 0,
        rate: float = 0,
    ) -> None:
        if former := receiver.incoming.get(result.key):
            former.sending -= 1
        receiver.incoming[result.key] = sender
        if sender is not None:
            sender.sending += 1
        address = sender.address if sender else SCHEDULER
        if not (sender or turn or result.data) and (stored := self._cluster.objects.of(result)):
            is_tried = IN_STORE + stored.name in self._tried.get((receiver, result.key), ())
            address = SCHEDULER if is_tried else IN_STORE + stored.name
        self._cluster.tell(receiver, Source(result.key, address, turn, rate))
