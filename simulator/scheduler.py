"""Drives a real SchedulerMachine, with a journal that loses its unsynced tail in a crash."""

from __future__ import annotations

import struct
from collections import deque
from collections.abc import Iterable
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec

from simulator.client import Client
from simulator.clock import Action, Process, Violation
from simulator.network import Socket
from simulator.on_record import OnRecord
from simulator.promises import SchedulerWatch
from simulator.transfers import Transfer
from simulator.work import checksum_of
from simulator.worker import Worker
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state import records
from slackwater.core.state.facts import kept_in
from slackwater.core.state.stored import Row, Shelf
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Ping
from slackwater.protocol.store import Errand

if TYPE_CHECKING:
    from simulator.world import World

MOST_BUSY_TURNS = 100_000
RETRY_SECONDS = 0.5
_FROM_WORKER = msgspec.msgpack.Decoder(list[workers.FromWorker])
_FROM_CLIENT = msgspec.msgpack.Decoder(list[clients.FromClient])
T = TypeVar("T")


class Journal:
    """What is durable. It outlives the scheduler."""

    def __init__(self) -> None:
        self.sync_seconds = 0.005
        self.stalled_until, self.error = 0.0, ""  # with no error, it just hangs
        self.shelves: dict[tuple[int, int], list[tuple[int, bytes]]] = {}
        self.recent: deque[workers.Made] = deque(maxlen=1 << 15)  # lost only with the power
        self.is_restored = False  # until a scheduler has started from it
        self._position = 0

    def commit(self, rows: list[Row]) -> None:
        for shelf, name, blob in rows:
            if blob is None:
                self.shelves.pop((shelf, name), None)
            else:
                self._position += 1
                self.shelves.setdefault((shelf, name), []).append((self._position, blob))

    def kept(self, batch: int) -> dict[int, bytes]:
        return kept_in(blob for _, blob in self.shelves.get((Shelf.FACTS, batch), ()))

    def unshelve(self, copies: list[events.OwnCopy]) -> events.Unshelved:
        kept = self.kept(copies[0].batch)
        whole = (e.key for e in copies if e.key in kept and checksum_of(kept[e.key]) == e.checksum)
        return events.Unshelved(copies, {key: kept[key] for key in whole})

    def load(self) -> list[tuple[int, int, bytes]]:
        rows = [(at, *place, blob) for place, each in self.shelves.items() for at, blob in each]
        return [row[1:] for row in sorted(rows)]


def replayed(world: World, rows: Iterable[Row]) -> SchedulerMachine:
    return SchedulerMachine(world.settings, world.clock.now, rows, world.policies(), standby=True)


class Scheduler(Process):
    def __init__(
        self,
        world: World,
        name: str = "scheduler",
        journal: Journal | None = None,
        machine: SchedulerMachine | None = None,
    ) -> None:
        super().__init__(world.clock, name)
        self.world = world
        self.host = world.host(name)
        self.journal = journal or world.journal
        self.machine = machine or replayed(world, self.journal.load())
        self.watch = SchedulerWatch(self.machine.cluster)
        self.watch.put_off = self.machine.engine.outcomes.undoing.reports
        self._on_record = OnRecord(self.machine.cluster, self.journal)
        self._peers: dict[Socket, records.Worker | None] = {}  # with the record of a worker
        self._unheard: dict[Socket, list[Any]] = {}  # from workers that have yet to be let in
        self.machine.engine.worker_joins = self._worker_joins  # type: ignore[method-assign]
        self._records: dict[Socket, records.Worker] = {}  # until the machine closes the link
        self._writes: list[events.Write] = []  # not yet on disk
        self._awake = False
        self._alarm = False
        self._busy_turns = 0
        self.after(0.0, self._tick)
        self.after(0.0, self._beat)
        instance = round(world.clock.now * 1e9) + world.random.getrandbits(62) % 1000
        is_restored, self.journal.is_restored = self.journal.is_restored, False
        self._lead(events.Lead(instance, list(self.journal.recent), is_restored=is_restored))

    def _lead(self, lead: events.Lead) -> None:
        self._handle(lead)
        while not (ready := self.machine.ready(self.clock.now)).listening:
            assert ready.write is not None  # starting up takes no time here
            self.journal.commit(ready.write.rows)
            self._handle(events.Written(ready.write.number))

    def crash(self, silently: bool = False) -> None:
        self.alive = False
        if silently:
            self.journal.recent.clear()
        for socket in self._peers:
            socket.close(flush=False, silently=silently)

    def accept(self, other: Socket) -> None:
        decoder = _FROM_WORKER if isinstance(other.owner, Worker) else _FROM_CLIENT
        socket = Socket(self.world.network, self, decoder, self._receive, self._ended)
        socket.join(other)
        self._peers[socket] = None

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        """All that arrives in one turn is decided on, and answered, together."""
        if not self._awake:
            self._awake = True
            self.after(self.world.pace.turn, self._step)
        action(*arguments)
        self.watch.check_drops()

    def serve(self, transfer: Transfer) -> None:
        """Sends a literal or a tiny result, or relays one from a holder."""
        source = self.machine.source(transfer.key, transfer.checksum)
        if source is not None and (source.literal or source.data):
            self._send(transfer, source.size)
        elif source is not None and source.batch is not None:
            kept = self.journal.kept(source.batch)
            assert checksum_of(kept[transfer.key]) == transfer.checksum, "other bytes were shelved"
            self._send(transfer, source.size)
        elif source is not None and source.stored:
            errand = Errand("read", source.stored)
            self.world.store.run(
                self, errand, partial(self._read_for, transfer, source.size, errand)
            )
        elif source is not None and source.holders:
            address = self.world.random.choice(source.holders)
            done = partial(self._relayed, transfer, address, source.size)
            Transfer(self.world, self, self.host, transfer.key, transfer.checksum, done).start(
                address
            )
        else:
            transfer.sent(self, False)

    def _unshelve(self, copies: list[events.OwnCopy]) -> None:
        fails = copies[0].key % 3 == 0  # so that workers fetch some
        self._handle(events.Unshelved(copies, {}) if fails else self.journal.unshelve(copies))

    def _handle(self, event: events.Event[T]) -> T:
        return self.machine.handle(event, self.clock.now)

    def _step(self) -> None:
        world, engine = self.world, self.machine.engine
        have_waited = bool(engine.failures.spreading)
        behind = world.behind > 0 and world.random.random() < world.behind
        ready = self.machine.ready(self.clock.now, behind)
        self.journal.recent.extend(struct.iter_unpack("4q", ready.recent))
        for socket, mail in ready.mail:
            self._post(socket, mail)
        for socket in ready.close:
            self._drop(socket)
            if record := self._records.pop(socket, None):
                self.watch.left(record)
        if ready.write is not None:
            self._write(ready.write)
        for key, checksum in ready.to_save:
            self._save(key, checksum)
        for copy in ready.to_read_back:
            self.after(self.journal.sync_seconds, self._handle, events.ReadBack(copy.key, True))
        for copies in ready.to_unshelve:
            self.after(self.journal.sync_seconds, self._unshelve, copies)
        for errand in ready.store_errands:
            world.store.run(self, errand, partial(self._store_answered, errand))
        if not self.machine.interlude.is_on:
            chores = len(engine.lifecycle.chores.pending)
            self.watch.check_record(chores, have_waited or bool(engine.failures.spreading))
        self._awake = ready.again_in == 0
        self._busy_turns = self._busy_turns + 1 if self._awake else 0
        if self._busy_turns > MOST_BUSY_TURNS:
            raise Violation("hang: the scheduler is busy for ever")
        if ready.replaced:
            self._step_down()
        elif self._awake:
            self.after(world.pace.turn, self._step)
        elif ready.again_in is not None and not self._alarm:
            self._alarm = True
            self.after(ready.again_in, setattr, self, "_alarm", False)

    def _save(self, key: int, checksum: int) -> None:
        def copied(whole: bool) -> None:
            self.after(self.journal.sync_seconds, self._handle, events.Copied(key, whole))

        source = self.machine.source(key, checksum)
        if source is not None and source.holders:
            address = self.world.random.choice(source.holders)
            Transfer(self.world, self, self.host, key, checksum, copied).start(address)
        else:
            copied(source is not None and source.data is not None)

    def _store_answered(self, errand: Errand, error: str, differs: bool) -> None:
        self._handle(events.StoreAnswered(errand, error, differs))

    def _read_for(
        self, asker: Transfer, size: int, errand: Errand, error: str, differs: bool
    ) -> None:
        self._store_answered(errand, error, differs)
        if error:
            self.after(0.5, asker.sent, self, False)
        else:
            self._send(asker, size)

    def _step_down(self) -> None:
        self.crash()

    def _send(self, transfer: Transfer, size: int) -> None:
        self.after(transfer.seconds(self.host, size), transfer.sent, self, True)

    def _relayed(self, transfer: Transfer, address: str, size: int, intact: bool) -> None:
        if intact:
            self._send(transfer, size)
            return
        self.found_unreadable(address, transfer.key)
        transfer.sent(self, False)

    def found_unreadable(self, address: str, key: int) -> None:
        self._handle(events.HolderUnreadable(address, key))

    def _post(self, socket: Socket, mail: list[Any]) -> None:
        if record := self._records.get(socket):
            for message in mail:
                if isinstance(message, workers.Free):
                    self.watch.frees(record, message.copies)
        elif isinstance(client := socket.peer.owner, Client):
            for message in mail:
                self._on_record.told(message)
                if isinstance(message, clients.Finished):
                    results = self.machine.cluster.results(message.keys)
                    client.pins.announced.update((each.key, each.checksum) for each in results)
                elif isinstance(message, clients.Collected):
                    client.answered_at = self.clock.now
        socket.send(mail)

    def _receive(self, socket: Socket, messages: list[Any]) -> None:
        process = socket.peer.owner
        if isinstance(process, Client):
            process.heard()
            self._handle(events.ClientSpoke(socket, messages, process.ticket))
            return
        assert isinstance(process, Worker)
        if record := self._peers[socket]:
            self.watch.hears(record, messages)
        else:
            self._unheard.setdefault(socket, []).extend(messages)
        if messages:
            self._handle(events.WorkerSpoke(socket, messages))

    def _worker_joins(self, hello: workers.Register) -> tuple[records.Worker, Chore]:
        record, joining = Engine.worker_joins(self.machine.engine, hello)
        socket = next(s for s, said in self._unheard.items() if any(m is hello for m in said))
        process = socket.peer.owner
        assert isinstance(process, Worker)
        self._records[socket] = record
        if socket in self._peers:  # or else its close waits to be handled
            self._peers[socket] = record
        self.watch.joined(record, process, hello)
        self.watch.hears(record, self._unheard.pop(socket))
        return record, joining

    def _ended(self, socket: Socket) -> None:
        self._handle(events.Closed(socket))
        self._drop(socket)

    def _drop(self, socket: Socket) -> None:
        socket.close()
        self._peers.pop(socket, None)

    def _tick(self) -> None:
        self.after(self.world.pace.scheduler_tick, self._tick)
        self._handle(events.Tick())

    def _beat(self) -> None:
        pace = self.world.pace
        self.after(pace.heartbeat, self._beat)
        for socket, record in list(self._peers.items()):
            socket.silence += pace.heartbeat
            if socket.silence > pace.silence and record is None:
                self._ended(socket)
            else:
                socket.send([Ping()])

    def _write(self, write: events.Write) -> None:
        self._writes.append(write)
        if len(self._writes) == 1:
            self.after(self.journal.sync_seconds, self._synced, 1)

    def _stored(self, number: int) -> None:
        self._handle(events.Written(number))

    def _synced(self, count: int) -> None:
        """Writes that queued during one sync share the next."""
        if self.journal.stalled_until:
            is_stalled = self.clock.now < self.journal.stalled_until
            self._handle(events.DiskState(1 << 40, self.journal.error * is_stalled))
            if is_stalled:
                return self.after(RETRY_SECONDS, self._synced, count)
        done, self._writes = self._writes[:count], self._writes[count:]
        for write in done:
            self.journal.commit(write.rows)
        self._stored(done[-1].number)
        if self.journal.stalled_until:
            self._handle(events.DiskState(1 << 40, ""))
        if self._writes:
            self.after(self.journal.sync_seconds, self._synced, len(self._writes))
