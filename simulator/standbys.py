"""Schedulers that elect a leader and ship its journal, with the real rules of succession."""

from __future__ import annotations

from dataclasses import dataclass
from functools import partial
from random import Random
from typing import TYPE_CHECKING, Any

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from simulator.clock import Process, Violation
from simulator.network import Socket
from simulator.scheduler import Journal, Scheduler, replayed
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.leadership import succession
from slackwater.core.scheduler.leadership.ancestry import ACKNOWLEDGED, Ancestry, replacing
from slackwater.core.scheduler.leadership.succession import BEAT_SECONDS, Seen, Step, Term
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.stored import Head, Row, Shelf
from slackwater.protocol.base import Ping
from slackwater.protocol.standby import Commit, FromStandby, Marked, Rows, Stored, ToStandby

if TYPE_CHECKING:
    from simulator.takeovers import ReplicatedWorld

CLUSTER = 7
ROOM = 1 << 30
_FROM_STANDBY = Decoder(list[FromStandby])
_TO_STANDBY = Decoder(list[ToStandby])


@dataclass
class Node:
    """A scheduler's machine, with its disk and whatever runs there now."""

    name: str
    journal: Journal
    process: Standby | Leader | None = None
    room: int = ROOM  # on its disk, for literals

    @property
    def folder(self) -> Ancestry:
        return Ancestry.of(row for row in self.journal.load() if row[0] == Shelf.HEAD)

    @property
    def head(self) -> Head:
        return self.folder.head


class Standby(Process):
    def __init__(self, world: ReplicatedWorld, node: Node) -> None:
        super().__init__(world.clock, node.name)
        self.world, self.node, node.process = world, node, self
        self._machine: SchedulerMachine | None = None
        self._socket: Socket | None = None
        self._rows: list[Row] = []
        self._unsynced: list[tuple[list[Row], Commit | Marked, Socket]] = []
        self._stored = 0
        self._vacant_since = self.clock.now
        self.after(0.0, self._look)

    def crash(self, silently: bool = False) -> None:
        self.alive = False
        if self._socket is not None:
            self._socket.close(flush=False, silently=silently)

    def _look(self) -> None:
        self.world.etcd.call(self, self.world.etcd.look, self._saw)

    def _saw(self, seen: Seen | None) -> None:
        step, etcd = Step.WAIT, self.world.etcd
        if seen is not None:
            if seen.leader:
                self._vacant_since = self.clock.now
            if self._socket is not None and self._socket.peer.owner.name != seen.leader:
                self._ended(self._socket)
            vacant_for, warm = self.clock.now - self._vacant_since, self._machine is not None
            step = succession.next_step(self.node.folder, False, warm, seen, vacant_for)
        if seen is not None and step is Step.CAMPAIGN and not self._unsynced:
            won = partial(self._campaigned, self.clock.now)
            etcd.call(self, partial(etcd.campaign, self.name, seen), won)
            return
        if seen is not None and step is Step.FOLLOW and self._socket is None:
            self._follow(self.world.nodes[seen.leader].process)
        self.after(BEAT_SECONDS, self._look)

    def _campaigned(self, asked_at: float, term: int | None) -> None:
        if not term:
            self.after(BEAT_SECONDS, self._look)
            return
        self.crash()
        if self._machine is not None:
            _compare(self._machine, replayed(self.world, self.node.journal.load()))
            self.world.warm_takeovers += 1
        Leader(self.world, self.node, self._machine, term, asked_at)

    def _follow(self, leader: Process | None) -> None:
        network = self.world.network
        if isinstance(leader, Leader) and leader.listening and network.can_talk(self, leader):
            if leader.term.folder.lacks(self.node.folder.acknowledged):
                raise Violation(f"{self.name} has acknowledged writes that {leader.name} lacks")
            self._machine, self._stored, self._rows = None, 0, []
            self._socket = Socket(network, self, _TO_STANDBY, self._receive, self._ended)
            leader.accept_standby(self._socket, self.node.head)

    def _ended(self, socket: Socket) -> None:
        socket.close()
        self._socket = None

    def _receive(self, socket: Socket, messages: list[ToStandby]) -> None:
        for message in messages:
            if isinstance(message, Rows):
                self._rows += message.rows
            elif isinstance(message, Marked):
                self._unsynced.append(([], message, socket))
                self.after(self.node.journal.sync_seconds, self._synced)
            elif isinstance(message, Commit):
                rows, self._rows = self._rows, []
                if self._machine is None:
                    self._machine = replayed(self.world, [])
                self._machine.handle(events.Replay(rows), self.clock.now)
                self._unsynced.append((rows, message, socket))
                self.after(self.node.journal.sync_seconds, self._synced)
        socket.send([Stored(self._stored, self.node.room)])

    def _synced(self) -> None:
        rows, commit, socket = self._unsynced.pop(0)
        if isinstance(commit, Marked):
            marked = replace(self.node.head, position=commit.number)
            return self.node.journal.commit(replacing(ACKNOWLEDGED, marked))
        if commit.replaces_all:
            self.node.journal.shelves.clear()
        self.node.journal.commit(rows)
        if socket is self._socket:
            self._stored = commit.number
            socket.send([Stored(self._stored, self.node.room)])


class Leader(Scheduler):
    world: ReplicatedWorld

    def __init__(
        self,
        world: ReplicatedWorld,
        node: Node,
        machine: SchedulerMachine | None,
        lease: int,
        asked_at: float,
    ) -> None:
        self.node, node.process = node, self
        self.term = Term(node.folder, Random(lease).getrandbits(63), CLUSTER, asked_at)
        self.listening = False
        self._lease = lease
        self._confirmed = 0
        self._standbys: list[Socket] = []
        super().__init__(world, node.name, node.journal, machine)
        self.after(0.0, self._keep_lease)

    def crash(self, silently: bool = False) -> None:
        super().crash(silently)
        for socket in self._standbys:
            socket.close(flush=False, silently=silently)

    def accept_standby(self, other: Socket, head: Head) -> None:
        socket = Socket(self.world.network, self, _FROM_STANDBY, self._hear, self._lose)
        socket.join(other)
        self._standbys.append(socket)
        self.term.joined(socket, other.owner.name, head)
        socket.send([Rows([*self.journal.load()]), Commit(self.node.head.position, True)])
        for write in self._writes:
            socket.send([Rows(write.rows), Commit(write.number)])

    def _lead(self, lead: events.Lead) -> None:
        lead.replicated = True
        self._handle(lead)

    def _step_down(self) -> None:
        self.crash()
        Standby(self.world, self.node)

    def _write(self, write: events.Write) -> None:
        write.rows = self.term.with_head(write.number, write.rows)
        super()._write(write)
        for socket in self._standbys:
            socket.send([Rows(write.rows), Commit(write.number)])

    def _stored(self, number: int) -> None:
        self.term.stored(number)
        self._move_on()

    def _hear(self, socket: Socket, messages: list[Stored]) -> None:
        self.term.heard(socket, messages[-1].number, messages[-1].room)
        self._move_on()

    def _lose(self, socket: Socket) -> None:
        socket.close()
        self._standbys.remove(socket)
        self.term.left(socket)

    def _move_on(self) -> None:
        if (number := self.term.confirmed(self.clock.now)) > self._confirmed:
            if self.world.etcd.terms != self._lease:
                raise Violation(f"{self.name} acknowledges a write after its successor has begun")
            self._confirmed, self.listening, self.world.scheduler = number, True, self
            self.world.journal = self.journal
            self._handle(events.Written(number))
        if head := self.term.next_mark():
            self._mark(head)

    def _mark(self, head: Head) -> None:
        def answered(moved: bool | None) -> None:
            if moved is None:
                self._mark(head)
            elif moved:
                self.after(self.journal.sync_seconds, self._noted, head, self.term.marked())
                for socket in self._standbys:
                    socket.send([Marked(head.position)])
                self._move_on()
            else:
                self._step_down()

        self.world.etcd.call(self, partial(self.world.etcd.move_mark, self._lease, head), answered)

    def _noted(self, head: Head, rows: list[Row]) -> None:
        if head >= self.node.folder.acknowledged:  # the disk's speed may have changed meanwhile
            self.journal.commit(rows)
            self.term.noted(head.position)
            self._move_on()

    def _keep_lease(self) -> None:
        asked_at, etcd = self.clock.now, self.world.etcd
        if self.term.is_over(asked_at) or self.term.is_outrun():
            return self._step_down()

        def answered(renewed: bool | None) -> None:
            if renewed:
                self.term.renewed(asked_at)
            elif renewed is not None:
                self._step_down()

        etcd.call(self, partial(etcd.renew, self._lease), answered)
        silent = self.term.beat(asked_at, wants=0 if self.node.room else 1)
        for socket in list(self._standbys):
            if socket in silent:
                self._lose(socket)
            socket.send([Ping()])
        self._move_on()
        self.after(BEAT_SECONDS, self._keep_lease)


def _compare(warm: SchedulerMachine, cold: SchedulerMachine) -> None:
    """Following a leader write by write must come to the same as reading its journal."""
    for (what, followed), read in zip(_durable(warm).items(), _durable(cold).values(), strict=True):
        if followed != read:
            ones, others = (
                {key: value for key, value in one.items() if other.get(key) != value}
                for one, other in ((followed, read), (read, followed))
            )
            raise Violation(f"a standby's {what} are {ones}, and its journal's are {others}")


def _durable(machine: SchedulerMachine) -> dict[str, Any]:
    cluster, durable = machine.cluster, machine.durable
    durable.end_replay()
    results = [result for task in cluster.tasks.values() for result in task.results]
    return {
        "results": {r.key: (r.checksum, r.delivered, r.holds, r.children) for r in results},
        "failures": {task.key: task.failure for task in cluster.tasks.values() if task.failure},
        "sessions": {n: (s.seq, {*s.held}, {*s.wanted}) for n, s in cluster.sessions.items()},
        "counts of copies": cluster.requested_copies,
        "batches": {key: batch.live for key, batch in durable.batches.items()},
        "stored bytes": {name: user.stored for name, user in cluster.users.items() if user.stored},
        "datasets": durable.datasets,
        "files": durable.files.versions,
    }
