"""What a policy sees and what it may suggest. It can be wasteful, but never unsafe."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from operator import attrgetter

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.checkpoints import Checkpoints
from slackwater.core.replicas.exposure import (
    Exposure,
    exchange_of,
    feeds_another,
    is_safe,
    of_blocks,
)
from slackwater.core.state import records
from slackwater.core.state.cluster import Cluster, is_held_by_user
from slackwater.core.state.records import Worker


@dataclass(frozen=True, slots=True)
class Node:
    """A worker, read-only."""

    _worker: Worker
    _arbiter: Arbiter

    @property
    def name(self) -> str:
        return self._worker.name

    @property
    def machine(self) -> str:
        return self._worker.host

    @property
    def zone(self) -> str:
        return self._worker.zone

    @property
    def domain(self) -> str:
        """What it may be lost with, and a second copy should leave: its zone, or its machine."""
        return self._worker.domain

    @property
    def load(self) -> float:
        """The share of `room` that is taken or promised. Spilling starts at 1."""
        return self._worker.load

    @property
    def fullness(self) -> float:
        """The share of its memory and disk together that results take, or have been asked to."""
        worker = self._worker
        return (worker.stored + worker.asked_bytes) / max(worker.capacity, 1)

    @property
    def room(self) -> int:
        return self._worker.health.room

    @property
    def asked(self) -> int:
        """Bytes of copies that it has been asked for, and has yet to fetch."""
        return self._worker.asked_bytes

    @property
    def open(self) -> bool:
        """Not paused, silent or retiring, nor behind a slow link, which would strand a copy."""
        slow = self._worker.slow
        return self._worker.open and (slow is None or slow.link == 1)

    @property
    def silent(self) -> bool:
        """It has missed a heartbeat, so it may be about to be lost."""
        return self._worker.silent

    @property
    def idle(self) -> bool:
        return not self._worker.assigned

    @property
    def disk_rate(self) -> float:
        """Bytes a second; 0 until it has spilled."""
        return self._worker.health.disk_rate

    @property
    def disk_slow(self) -> bool:
        """Its machine's disk is several times slower than most."""
        return self._worker.slow is not None and self._worker.slow.disk > 1

    @property
    def disk_full(self) -> bool:
        """Or failing, now or lately."""
        return self._arbiter.cannot_spill(self._worker)

    def holds(self, result: Result) -> bool:
        """True also while a copy is on its way."""
        worker, key = self._worker, result._record.key
        return key in worker.held or key in worker.asked or key in worker.incoming

    def may_use(self, result: Result) -> bool:
        """Whether it has the environment of the latest task that takes this result."""
        users = result._record.dependents or [result._record.task]
        return users[-1].group.session.environment == self._worker.environment

    def needs(self, result: Result) -> bool:
        """Whether a task that it has been sent takes this result."""
        wanted = result._record
        return any(wanted in task.deps for task in self._worker.assigned.values())

    def dropped(self, result: Result) -> bool:
        """Whether it has lately dropped a copy of this result."""
        return result._record.key in self._worker.dropped

    def results(self, among: int | None = None, least_size: int = 0) -> Iterator[Result]:
        """Those in its memory, newest first. `among` looks only at that many of its newest."""
        worker = self._worker
        for key, held in islice(reversed(worker.held.items()), among):
            if held.size >= least_size and key not in worker.on_disk:
                yield Result(held, self._arbiter)


def _is_held(record: records.Result) -> bool:
    is_elsewhere = record.is_at_scheduler or record.stays
    return not is_elsewhere and is_held_by_user(record)


@dataclass(frozen=True, slots=True)
class Result:
    """A finished task's result, read-only."""

    _record: records.Result
    _arbiter: Arbiter

    @property
    def name(self) -> str:
        return self._record.name

    @property
    def size(self) -> int:
        return self._record.size

    @property
    def client(self) -> int:
        """The number of the one that submitted its task."""
        return self._record.group.session.number

    @property
    def hot(self) -> bool:
        return self._record.hot

    @property
    def held(self) -> bool:
        """A user has a future for it, or has published it, and only workers have its bytes."""
        return _is_held(self._record)

    @property
    def stored(self) -> bool:
        """The store has it, so it would outlast every worker."""
        return self._arbiter.cluster.objects.of(self._record) is not None

    @property
    def checkpoint(self) -> str | None:
        """The reason for the checkpoint that it is in."""
        return self._arbiter.cluster.checkpointed.get(self._record) or None

    @property
    def block(self) -> bool:
        """An exchange reads its sections where it is, so a copy would send them twice."""
        return exchange_of(self._record) is not None

    @property
    def being_read(self) -> bool:
        """It is a block, from which those of a later exchange are now being made."""
        exchange = exchange_of(self._record)
        if exchange is None or not (exchange.made or exchange.state == records.DONE):
            return False
        return feeds_another(exchange)

    @property
    def seconds(self) -> float:
        """What tasks like the one that made it take."""
        return self._record.group.seconds

    @property
    def siblings(self) -> int:
        """How many tasks like it there are, itself included."""
        return self._record.group.live

    @property
    def waiters(self) -> int:
        """Unfinished tasks that take it."""
        return self._record.waiter_count

    @property
    def copies(self) -> int:
        """As `holders` counts them."""
        record, dropping = self._record, self._arbiter.dropping.get(self._record.key, ())
        return sum(1 for _ in self.holders()) if dropping else len(record.holders or ())

    @property
    def coming(self) -> int:
        """Copies that have been asked for and not yet made, but for those of silent nodes."""
        return sum(not each.silent for each in self._arbiter.coming.get(self._record.key, ()))

    def holders(self) -> Iterator[Node]:
        """Without those whose drop is under way."""
        dropping = self._arbiter.dropping.get(self._record.key, ())
        return (Node(w, self._arbiter) for w in self._record.holders or () if w not in dropping)


class View:
    """The cluster during one policy cycle."""

    def __init__(
        self,
        cluster: Cluster,
        arbiter: Arbiter,
        checkpoints: Checkpoints,
        changed: Iterable[records.Result],
        again: Iterable[records.Result] = (),
    ) -> None:
        self.now = cluster.now
        self.network_rate = cluster.network_rate
        self.workers = len(cluster.workers)
        self.machines = len(cluster.hosts)
        self.domains = len(cluster.domains)
        self.has_store = bool(cluster.settings.store)
        self.stored = cluster.stored  # bytes of all copies
        self.capacity = cluster.capacity  # for those, in memory and on disk
        self._cluster = cluster
        self._arbiter = arbiter
        self._checkpoints = checkpoints
        self._changed, self._again = changed, again
        self._blocks: dict[records.Group, Exposure | None] = {}

    @cached_property
    def loss_rate(self) -> float:
        """How often a second workers have lately been lost. Those that went together count once."""
        return self._checkpoints.loss_rate()

    @cached_property
    def losses(self) -> int:
        """How many that rate comes from. A few that came close together say little of an hour."""
        return self._checkpoints.losses()

    @cached_property
    def heard_capacity(self) -> int:
        """Without that of silent nodes, whose results may have to be made again on the others."""
        return sum(each.capacity for each in self._cluster.workers.values() if not each.silent)

    @cached_property
    def has_room(self) -> bool:
        """For checkpoints: less than half of the cluster's memory and disks is taken."""
        return self._checkpoints.has_room(0)

    def exposures(self) -> Iterator[Exposure]:
        """The checkpoints that one client could have, fullest first. Clients take turns."""
        return self._checkpoints.exposures()

    def exposure_of(self, block: Result) -> Exposure | None:
        """That of a needed block and all like it. Its `age` is the time that they have left."""
        exchange, group = exchange_of(block._record), block._record.group
        if exchange is None or not exchange.keeps_inputs:
            return None
        if group not in self._blocks:
            self._blocks[group] = of_blocks(self._cluster, group, exchange, self.loss_rate)
        return self._blocks[group]

    def nodes(self) -> list[Node]:
        return [Node(worker, self._arbiter) for worker in self._cluster.workers.values()]

    def emptiest(self) -> Iterator[Node]:
        """Nodes by rising load. A policy that stops early pays only for those that it took."""
        return (Node(worker, self._arbiter) for worker in self._by_load)

    def fullest(self) -> Iterator[Node]:
        return (Node(worker, self._arbiter) for worker in reversed(self._by_load))

    def slow(self) -> Iterator[Node]:
        """Nodes whose tasks, disk or link are several times slower than most."""
        return (Node(worker, self._arbiter) for worker in self._cluster.speeds.slow if worker.alive)

    def changed(self, least_seconds: float = 0.0) -> Iterator[Result]:
        """Results made or checkpointed, and those that lost a holder. Many take several cycles."""
        return self._existing(
            each for each in self._changed if each.hot or each.group.seconds >= least_seconds
        )

    def newly_held(self, most_bytes: int) -> Iterator[Result]:
        """Those of `changed` that are `held`, if they and their siblings have at most so much."""
        held = (each for each in self._changed if each.holds and _is_held(each))
        return self._existing(each for each in held if each.size * each.group.live <= most_bytes)

    def newly_checkpointed(self) -> Iterator[Result]:
        """Those of `changed` that are in a checkpoint."""
        kept = self._cluster.checkpointed
        return self._existing(filter(kept.__contains__, self._changed) if kept else ())

    def new_blocks(self) -> Iterator[Result]:
        """Those of `changed` that are blocks. After a loss, that is all that are in one domain."""
        return self._existing(filter(exchange_of, self._changed))

    def alone(self) -> Iterator[Result]:
        """Results in one domain that may be worth a second copy. Each comes up again and again."""
        return self._existing(each for each in self._again if not is_safe(each))

    def hot(self) -> Iterator[Result]:
        """Results that many tasks take, newest first."""
        return self._existing(reversed(self._cluster.hot.values()))

    @cached_property
    def _by_load(self) -> list[Worker]:
        return sorted(self._cluster.workers.values(), key=attrgetter("load"))

    def _existing(self, found: Iterable[records.Result]) -> Iterator[Result]:
        return (Result(each, self._arbiter) for each in found if each.ready)


@dataclass(frozen=True, slots=True)
class Add:
    result: Result
    node: Node
    reason: str
    to_disk: bool = False  # the node is to take it even if it must spill for that


@dataclass(frozen=True, slots=True)
class Drop:
    result: Result
    node: Node
    reason: str


@dataclass(frozen=True, slots=True)
class Move:
    result: Result
    source: Node
    target: Node
    reason: str


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """Keeps these results past their last use, until a later one is in two domains."""

    exposure: Exposure
    reason: str


@dataclass(frozen=True, slots=True)
class Store:
    """Copies a result to the store, if there is one."""

    result: Result
    reason: str


Suggestion = Add | Drop | Move | Checkpoint | Store


class Policy:
    """Subclass this, and name the class in the scheduler's `policies` setting."""

    def suggest(self, view: View) -> Iterable[Suggestion]:
        """Called once a cycle."""
        return ()

    def offered(self, view: View, result: Result, node: Node) -> str | None:
        """A node needs this copy's space. Return a reason to drop it, or None to spill it."""
        return None
