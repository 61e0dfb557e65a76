"""Drives a real SchedulerMachine, with a journal that loses its unsynced tail in a crash."""

from __future__ import annotations

from collections import deque
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec

from simulator.client import Client
from simulator.clock import Action, Process, Violation
from simulator.network import Socket
from simulator.promises import SchedulerWatch
from simulator.transfers import Transfer
from simulator.worker import Worker
from slackwater.core.scheduler import records
from slackwater.core.scheduler.history import Row
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.scheduler.outcomes import MOST_SHUNS
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Ping

if TYPE_CHECKING:
    from simulator.world import World

MOST_BUSY_TURNS = 100_000
_FROM_WORKER = msgspec.msgpack.Decoder(list[workers.FromWorker])
_FROM_CLIENT = msgspec.msgpack.Decoder(list[clients.FromClient])


class Journal:
    """What is durable. It outlives the scheduler."""

    def __init__(self) -> None:
        self.sync_seconds = 0.005
        self.shelves: dict[tuple[int, int], list[tuple[int, bytes]]] = {}
        self.recent: deque[workers.Made] = deque(maxlen=1 << 15)  # lost only with the power
        self._position = 0

    def commit(self, rows: list[Row]) -> None:
        for shelf, name, blob in rows:
            if blob is None:
                self.shelves.pop((shelf, name), None)
            else:
                self._position += 1
                self.shelves.setdefault((shelf, name), []).append((self._position, blob))

    def load(self) -> list[tuple[int, int, bytes]]:
        rows = [(at, *place, blob) for place, each in self.shelves.items() for at, blob in each]
        return [row[1:] for row in sorted(rows)]


class Scheduler(Process):
    def __init__(self, world: World) -> None:
        super().__init__(world.clock, "scheduler")
        self.world = world
        self.host = world.host("scheduler")
        self.machine = SchedulerMachine(
            world.settings, world.clock.now, world.journal.load(), world.policies()
        )
        if self.machine.cluster.tasks:
            self.machine.membership.hints = list(world.journal.recent)
        self.watch = SchedulerWatch(self.machine.cluster)
        self._instance = world.random.getrandbits(62)
        self._peers: dict[Socket, records.Worker | records.Session | None] = {}
        self._sockets: dict[records.Worker | records.Session, Socket] = {}
        self._syncing = self._awake = False
        self._busy_turns = 0
        self.after(0.0, self._tick)
        self.after(0.0, self._beat)

    def crash(self, silently: bool = False) -> None:
        self.alive = False
        if silently:
            self.world.journal.recent.clear()
        for socket in self._peers:
            socket.close(flush=False, silently=silently)

    def accept(self, other: Socket) -> None:
        decoder = _FROM_WORKER if isinstance(other.owner, Worker) else _FROM_CLIENT
        socket = Socket(self.world.network, self, decoder, self._receive, self._ended)
        socket.join(other)
        self._peers[socket] = None

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        """All that arrives in one turn is decided on, and answered, together."""
        self.machine.cluster.now = self.clock.now
        if not self._awake:
            self._awake = True
            self.after(self.world.pace.turn, self._step)
        action(*arguments)
        self.watch.check_drops()

    def serve(self, transfer: Transfer) -> None:
        """Sends a literal or a tiny result, or relays one from a holder."""
        task = self.machine.cluster.tasks.get(transfer.key)
        if task is None or task.state != records.DONE or task.checksum != transfer.checksum:
            transfer.sent(self, False)
        elif task.literal or task.data is not None:
            self._send(transfer, task.size)
        elif task.holders:
            holder = self.world.random.choice(list(task.holders))
            done = partial(self._relayed, transfer, holder, task.size)
            relay = Transfer(self.world, self, self.host, task.key, task.checksum, done)
            relay.start(holder.address)
        else:
            transfer.sent(self, False)

    def _step(self) -> None:
        machine, behind = self.machine, self.world.behind
        machine.advance(behind=behind > 0 and self.world.random.random() < behind)
        self.world.journal.recent.extend(machine.history.recent)
        machine.history.recent.clear()
        for peer, mail in machine.take_mail():
            self._post(peer, mail)
        if machine.history.awaited:
            self._sync()
        self.watch.check_record()
        self._awake = machine.busy
        self._busy_turns = self._busy_turns + 1 if self._awake else 0
        if self._busy_turns > MOST_BUSY_TURNS:
            raise Violation("hang: the scheduler is busy for ever")
        if self._awake:
            self.after(self.world.pace.turn, self._step)

    def _send(self, transfer: Transfer, size: int) -> None:
        self.after(transfer.seconds(self.host, size), transfer.sent, self, True)

    def _relayed(self, transfer: Transfer, holder: records.Worker, size: int, intact: bool) -> None:
        if intact:
            self._send(transfer, size)
        else:
            keys = holder.held if holder.shunned else [transfer.key]
            self.watch.excused = {(holder, key) for key in keys}
            made = self.world.work.tasks[transfer.key]
            if made.options and made.options.workers and holder.times_shunned >= MOST_SHUNS:
                made.excuse(Cause.LOST)
            self.machine.outcomes.unreachable(holder, transfer.key)
            transfer.sent(self, False)

    def _post(self, peer: records.Worker | records.Session, mail: list[Any]) -> None:
        socket = self._sockets.get(peer)
        if isinstance(peer, records.Worker):
            if not peer.alive:
                if socket is not None:
                    self._drop(socket)
                return
            if mail and isinstance(mail[0], workers.Free):
                self.watch.frees(peer, mail[0].copies)
        if mail and socket is not None:
            socket.send(mail)

    def _receive(self, socket: Socket, messages: list[Any]) -> None:
        if isinstance(client := socket.peer.owner, Client):
            client.heard()
        if self._peers[socket] is None:
            self._welcome(socket, messages.pop(0))
        peer = self._peers[socket]
        if isinstance(peer, records.Worker):
            self.watch.hears(peer, messages)
            self.machine.worker_said(peer, messages)
        elif peer is not None:
            self.machine.client_said(peer, messages)

    def _welcome(self, socket: Socket, hello: workers.Register | clients.ClientHello) -> None:
        machine, process = self.machine, socket.peer.owner
        peer: records.Worker | records.Session
        if isinstance(hello, workers.Register):
            assert isinstance(process, Worker)
            peer = machine.worker_joined(hello)
            self.watch.joined(peer, process, hello)
            socket.send([workers.WorkerWelcome(self._instance, b"")])
        else:
            known = machine.cluster.sessions.get(hello.session)
            if known is not None and known in self._sockets:
                self._ended(self._sockets[known])
            peer = machine.client_joined(hello)
            socket.send([clients.ClientWelcome(self._instance, peer.seq, [])])
        self._peers[socket], self._sockets[peer] = peer, socket

    def _ended(self, socket: Socket) -> None:
        peer = self._peers[socket]
        if isinstance(peer, records.Worker):
            self.machine.worker_left(peer)
        elif peer is not None:
            self.machine.client_left(peer)
        self._drop(socket)

    def _drop(self, socket: Socket) -> None:
        socket.close()
        if (peer := self._peers.pop(socket)) is not None:
            del self._sockets[peer]
        if isinstance(peer, records.Worker) and not peer.alive:
            self.watch.left(peer)

    def _tick(self) -> None:
        self.after(self.world.pace.scheduler_tick, self._tick)
        self.machine.tick()

    def _beat(self) -> None:
        pace = self.world.pace
        self.after(pace.heartbeat, self._beat)
        self._sync()
        for socket, peer in list(self._peers.items()):
            socket.silence += pace.heartbeat
            if socket.silence > pace.silence and not isinstance(peer, records.Worker):
                self._ended(socket)
            elif peer is not None:
                socket.send([Ping()])

    def _sync(self) -> None:
        if not self._syncing:
            self.machine.history.dead_literals.clear()
            rows, acks = self.machine.history.take()
            if rows:
                self._syncing = True
                self.after(self.world.journal.sync_seconds, self._synced, rows, acks)

    def _synced(self, rows: list[Row], acks: list[Any]) -> None:
        self._syncing = False
        self.world.journal.commit(rows)
        self.machine.durable(acks)
