"""Drives a real WorkerMachine, and carries out its effects on a fake arena, disk and network."""

from __future__ import annotations

import dataclasses
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from simulator.board import Board
from simulator.clock import Action, Violation
from simulator.following import Stream, fetch
from simulator.gathering import Gathering, Pieces, measure
from simulator.peer import Peer
from simulator.pleas import call
from simulator.promises import WorkerWatch
from simulator.slot import MESSAGE_SECONDS, Slot
from simulator.space import Content, Space
from simulator.store import Depositing
from simulator.transfers import Transfer
from simulator.work import checksum_of, key_of
from slackwater.config.limits import MIB, STALL_SECONDS
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import effects, events
from slackwater.core.worker.crawling import WINDOW_SECONDS
from slackwater.core.worker.disk import NO_LIMIT
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.machine import WorkerMachine
from slackwater.protocol import workers as link
from slackwater.protocol.environments import NAME
from slackwater.protocol.exchanges import MeasureSections
from slackwater.protocol.memory import FromGate
from slackwater.protocol.slots import FromSlot, Outcome
from slackwater.protocol.store import Deposit, Object, Proxy
from slackwater.runtime.worker.sightings import HALTED_SECONDS
from slackwater.runtime.worker.transfer.senders import Senders
from slackwater.system.packing import PIECE_BYTES

if TYPE_CHECKING:
    from simulator.world import Host, World

PROCESS_BYTES = 15 * MIB
OVERHEAD = PROCESS_BYTES + MIB  # far less slack than a real worker has, so that errors show
HASH_RATE = 10e9
KEEPS_FOLDER = 0.7  # of restarts; the rest are on a new machine
WOBBLE = 2 * MIB  # by which its measure of that varies


class Worker(Peer):
    decoder = msgspec.msgpack.Decoder(list[link.ToWorker])
    gathering_class = Gathering

    def __init__(self, world: World, settings: WorkerSettings, host: Host) -> None:
        super().__init__(world, settings.name, host)
        self.settings = settings
        self.address = f"{settings.host}:{settings.port}"
        self.board = Board()
        self.machine = WorkerMachine(settings, OVERHEAD, 2 * world.pace.heartbeat, cards=self.board)
        self.watch = WorkerWatch(self, PROCESS_BYTES)
        self.arena = Space(self.watch.disturbed)
        self.spill_file = Space(self.watch.disturbed)
        self.slots: dict[int, Slot] = {}
        self.disk_full = 0  # how many faults are filling it
        self.blocked = 0  # how many faults keep others from reading from it
        self.slowdowns = [1.0]  # of its tasks; the worst applies
        self.retired = False
        self.lease = 0.0  # until when its tasks may run
        self._process = world.random.getrandbits(62)
        self._gatherings: dict[int, Gathering] = {}
        self.proxied: dict[int, list[Object]] = {}  # by exchange
        self._reading_until, self._ticked = 0.0, world.clock.now
        self.senders = Senders(self.report, lambda: world.clock.now)
        self.catalogue: dict[int, Copy] = {}
        self._standstill = self.clock.now, 0.0, self.clock.now  # since when, how long, next tick
        self.after(0.0, self._tick)
        former = world.workers.get(settings.name)
        if former is not None and former.catalogue and world.random.random() < KEEPS_FOLDER:
            self._inherit(former)

    def report(self, event: events.Event) -> None:
        if isinstance(event, events.SlotSaid | events.SlotDied):
            self.board.reveal()
            self.machine.collect(self.clock.now)
        self.machine.handle(event, self.clock.now)

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        action(*arguments)
        ready = self.machine.ready(self.clock.now, comes_again=self.board.has_unseen_news)
        if ready.greeting is not None:
            self._send_greeting(list(ready.greeting))
        for write in (each for each in ready.effects if isinstance(each, effects.Write)):
            self.spill_file.clear_pages(write.copy.disk, write.copy.size)
        for effect in ready.effects:
            self._carry_out(effect)
        if ready.messages:
            self.watch.said(ready.messages)
            if self.socket is not None:
                self.socket.send(ready.messages)
        self.watch.check()
        if self.retired:
            self.world.retired(self)

    def greet(self) -> None:
        versions = {NAME: self.settings.environment} if self.settings.environment else {}
        self.report(events.Connected(self.address, self._process, versions))

    def heartbeat(self) -> None:
        self.report(events.Measured(OVERHEAD + self.world.random.randrange(WOBBLE)))
        self.report(events.Signal.HEARTBEAT)

    def disconnected(self) -> None:
        self.proxied = {}
        self.report(events.Signal.DISCONNECTED)

    def drain(self) -> None:
        self.report(events.Signal.TERMINATED)

    def receive(self, messages: list[link.ToWorker]) -> None:
        for message in messages:
            self.watch.hears(message)
            if isinstance(message, Deposit):
                Depositing(self, message)
            elif isinstance(message, Proxy):
                earlier = self.proxied.pop(message.exchange, [])
                if message.objects:
                    self.proxied[message.exchange] = earlier + message.objects
            self.report(message)

    def slot_said(self, index: int, message: FromSlot | Outcome | FromGate) -> None:
        if (trace := self.world.network.trace) is not None:
            trace(f"{self.name} slot {index} says {message!r}")
        self.report(events.SlotSaid(index, message))

    def slot_ended(self, index: int) -> None:
        slot = self.slots.pop(index)
        has_commanded = slot.task is not None and slot.task.habits.commands
        self.report(events.Ended(index, slot.is_seen_to_have_acted or has_commanded))

    def serve(self, transfer: Transfer) -> None:
        if self.blocked:
            self.after(STALL_SECONDS, transfer.sent, self, False)
        elif isinstance(transfer, Pieces):
            transfer.read_at(self)
        else:
            follows = isinstance(transfer, Stream)
            self.report(events.Requested(transfer, transfer.key, transfer.checksum, follows))

    def is_intact_on_disk(self, copy: Copy) -> bool:
        return self._read(*self.spilled_at(copy), copy)

    def has_bytes(self, key: int, checksum: int) -> bool:
        contents = [*self.arena.contents.values(), *self.spill_file.contents.values()]
        is_there = any((each.key, each.checksum) == (key, checksum) for each in contents)
        return is_there and key in self.machine.store.copies

    def _check_spill_folder(self) -> None:
        """It exits, saying that it has lost nothing."""
        rows = self.catalogue.items()
        saved = {row.key for at, row in rows if self.spill_file.holds(at, row.key, row.checksum)}
        for copy in self.machine.store.copies.values():
            if copy.number and not copy.stays and copy.true_key not in saved:
                raise Violation(f"safety: key {copy.key} of {self.name} is not in its spill folder")

    def _packed_size(self, copy: Copy) -> int:
        """0 for one that does not shrink."""
        shrinks = copy.size >= PIECE_BYTES and copy.checksum % 100 < 100 * self.world.shrinking
        return whole_pages(copy.size * (1 + copy.checksum % 7) // 10) if shrinks else 0

    def spilled_at(self, copy: Copy) -> tuple[Space, int]:
        return (self.spill_file, copy.disk) if copy.packed < 0 else (self.arena, copy.packed)

    def complete(self, space: Space, offset: int, content: Content, checksum: int) -> None:
        if space.contents.get(offset) is not content:
            raise Violation(f"{self.name} reused space while key {content.key} was written to it")
        content.checksum = checksum

    def _tick(self) -> None:
        self.senders.tick()
        late, self._ticked = self.clock.now - self._ticked, self.clock.now
        if late > max(HALTED_SECONDS, 2 * self.world.pace.worker_tick) and self.socket is not None:
            self.socket.send([link.Halted()])
        for slot in list(self.slots.values()):
            slot.end_if_overheld()
        if self._reading_until > self.world.clock.now:
            self.machine.health.reading += self.world.pace.worker_tick
        self.after(self.world.pace.worker_tick, self._tick)
        self._report_standstill()
        self.report(events.Signal.TICK)

    def _report_standstill(self) -> None:
        """As a real worker does, it goes by how late its timer is, and reports effects first."""
        now, (began, stood, due) = self.clock.now, self._standstill
        stood += max(now - due, 0.0)
        running = [each for each in self.machine.slots.all if each.task]
        for each in running:
            if (slot := self.slots.get(each.index)) and slot.is_seen_to_have_acted:
                self.report(events.Acted(each.index))
            if slot and slot.task and slot.task.habits.commands:
                self.report(events.Acted(each.index, is_sure=False))
        if now - began >= WINDOW_SECONDS:
            self.report(events.Hindered(now - began, stood, {}))
            began, stood = now, 0.0
        self._standstill = began, stood, now + self.world.pace.worker_tick

    def _inherit(self, former: Worker) -> None:
        """Starts in an earlier worker's folder, whose catalogue has lost some rows."""
        self.spill_file, random = former.spill_file, self.world.random
        self.spill_file.watch(self.watch.disturbed)
        self.catalogue = {at: row for at, row in former.catalogue.items() if random.random() < 0.9}
        found = [replace(row) for row in reversed(self.catalogue.values())]
        self.report(events.Found(found, NO_LIMIT))
        held = self.machine.store.copies.values()
        self.watch.said([link.Fetched(copy.key, copy.number, copy.checksum) for copy in held])
        self.watch.recorders = {(copy.key, copy.checksum): copy.recorded_by for copy in held}

    def _send_greeting(self, pages: list[link.Inventory | link.Register]) -> None:
        *earlier, hello = pages
        assert self.socket is not None and isinstance(hello, link.Register)
        held = [each for page in earlier if isinstance(page, link.Inventory) for each in page.held]
        self.watch.said([replace(hello, inventory=held + hello.inventory)])
        for page in pages:
            self.socket.send([page])

    def _send(self, transfer: Transfer, copy: Copy | None) -> None:
        if copy is None:
            transfer.sent(self, False)
            return
        seconds = transfer.seconds(self.host, copy.size)
        if not copy.ready:
            seconds = max(seconds, self.host.disk.carry(copy.size))
        if transfer.host is not self.host:
            self._count_as_it_leaves(copy.size, seconds)
        place = (self.arena, copy.offset) if copy.ready else self.spilled_at(copy)
        self.after(seconds, self._served, transfer, copy, copy.data, *place)

    def _gather(self, order: effects.Gather) -> None:
        copy = order.copy
        self._gatherings = {k: each for k, each in self._gatherings.items() if each.copy.busy}
        gathering = self._gatherings.get(copy.key)
        if gathering is None or gathering.copy is not copy:
            gathering = self._gatherings[copy.key] = self.gathering_class(self, copy)
        content = self.arena.write(copy.offset, Content(copy.key, 0, copy.size))

        def done(address: str, intact: bool) -> None:
            self._fetched(copy, copy.offset, address, content, intact)

        gathering.start(order, done)

    def _checked(self, copy: Copy, offset: int, spilled: tuple[Space, int] | None) -> None:
        in_memory = offset < 0 or self._read(self.arena, offset, copy)
        on_disk = spilled is None or self._read(*spilled, copy)
        self.report(events.Checked(copy, in_memory, on_disk))

    def count_sent(self, size: int) -> None:
        self.machine.health.sent += size

    def _count_as_it_leaves(self, size: int, ends_in: float) -> None:
        link = self.host.outward
        lasts = size * max(link.slowdowns) / link.rate
        parts = 1 + int(lasts / self.world.pace.worker_tick)
        for part in range(parts):
            self.after(max(ends_in - lasts * part / parts, 0.0), self.count_sent, size // parts)

    def count_reading(self, seconds: float) -> None:
        self._reading_until = max(self._reading_until, self.world.clock.now + seconds)

    def _measured(self, disk: float = 0.0, network: float = 0.0) -> None:
        health = self.machine.health
        rates = disk or health.disk_rate, network or health.network_rate
        self.report(events.Rates(*rates, 1 << 50, health.sent, health.reading))

    def _measured_disk(self, credit: float = 1.0) -> None:
        """Small reads count for `credit` times their bytes."""
        rate = self.host.disk.rate / max(max(self.host.disk.slowdowns) / credit, 1.0)
        # No real rate comes twice, and the scheduler takes one that does for old news.
        self._measured(disk=rate + (rate == self.machine.health.disk_rate))

    def _carry_out(self, effect: effects.Effect) -> None:
        if (trace := self.world.network.trace) is not None:
            trace(f"{self.name} does {effect!r}")
        match effect:
            case effects.Tell(index, message):
                self.after(MESSAGE_SECONDS, self.slots[index].resume, message)
            case effects.Offer():
                self.board.offer(effect)
            case effects.Start(index, parent):
                self.slots[index] = Slot(self, index, is_fork=parent is not None)
            case effects.End(index):
                self.slots[index].kill()
            case effects.Cull(index):
                self.after(MESSAGE_SECONDS, self.slots[index].cull)
            case effects.Install(folder):
                self.after(0, self.report, events.Installed(folder))
            case effects.Leased(until):
                for slot in list(self.slots.values()):
                    slot.end_if_overheld()
                self.lease = until
                for slot in self.slots.values():
                    slot.go_on()
            case effects.Call(address, plea):
                call(self, address, plea)
            case effects.Punch(offset, size, on_disk):
                (self.spill_file if on_disk else self.arena).punch(offset, size)
            case effects.Warm(offset, size, False):
                self.arena.make_pages(offset, size)
            case effects.Fill(bytes(data), offset, _):
                self.arena.write(offset, Content(key_of(data), checksum_of(data), len(data)))
            case effects.Fill(int(source), offset, _):
                self.arena.write(offset, dataclasses.replace(self.arena.contents[source]))
            case effects.Catalogue(copy, disk, scheduler):
                self.catalogue[disk] = Copy(
                    copy.key, copy.size, copy.checksum, copy.basis, disk=disk, recorded_by=scheduler
                )
            case effects.Uncatalogue(disk):
                self.catalogue.pop(disk, None)
            case effects.Write(copy) if size := self._packed_size(copy):
                # One estimate in four is too low.
                estimate = size if copy.key % 4 else size // 2
                self.after(0.0, self.report, events.Shrinks(copy, estimate))
            case effects.Pack(copy, offset, room) if (size := self._packed_size(copy)) <= room:
                content = self.arena.write(offset, Content(copy.key, 0, size))
                self.after(copy.size / HASH_RATE, self._packed, copy, copy.offset, offset, content)
            case effects.Write(copy) | effects.Pack(copy) | effects.Flush(copy):
                content = self.spill_file.write(copy.disk, Content(copy.key, 0, copy.size))
                seconds = self.host.disk.carry(self._packed_size(copy) or copy.size)
                source = copy.offset if copy.packed < 0 else copy.packed
                self.after(seconds, self._written, copy, source, copy.disk, content)
            case effects.Read(copy):
                content = self.arena.write(copy.offset, Content(copy.key, 0, copy.size))
                seconds = copy.size / HASH_RATE
                if copy.packed < 0:
                    seconds = self.host.disk.carry(copy.packed_size or copy.size)
                self.after(seconds, self._loaded, copy, copy.offset, self.spilled_at(copy), content)
            case effects.Fetch(copy, address):
                content = self.arena.write(copy.offset, Content(copy.key, 0, copy.size))
                done = partial(self._fetched, copy, copy.offset, address or "", content)
                fetch(self, copy, address, done)
            case effects.Send(Depositing() as depositing, lent):
                depositing.lent(lent)
            case effects.Send(Stream() as stream, lent):
                stream.lent(self, lent)
            case effects.Send(Transfer() as transfer, lent):
                self._send(transfer, lent)
            case effects.Check(copy, offset, disk):
                seconds = self.host.disk.carry(copy.size) if disk >= 0 else copy.size / HASH_RATE
                spilled = self.spilled_at(copy) if disk >= 0 else None
                self.after(seconds, self._checked, copy, offset, spilled)
            case effects.Gather():
                self._gather(effect)
            case effects.Redirect():
                for gathering in self._gatherings.values():
                    gathering.redirect(effect)
            case MeasureSections():
                self.after(MESSAGE_SECONDS, measure, self, effect)
            case effects.Exit():
                self.retired = True
                if not effect.unsaved:
                    self._check_spill_folder()
        self.watch.check_memory()

    def _read(self, space: Space, offset: int, copy: Copy) -> bool:
        """False if the disk has spoilt the bytes. Anything else wrong is the worker's fault."""
        if not space.holds(offset, copy.key, copy.checksum):
            raise Violation(
                f"promise 1: {self.name} reused space that key {copy.key} was read from"
            )
        return not space.contents[offset].rotten

    def _written(self, copy: Copy, offset: int, disk: int, content: Content) -> None:
        self._read(self.arena, offset, copy)
        self.complete(self.spill_file, disk, content, 0 if self.disk_full else copy.checksum)
        self._measured_disk()
        error = effects.DISK_FULL if self.disk_full else ""
        if copy.packed < 0:
            self.report(events.Written(copy, error, self._packed_size(copy)))
        else:
            self.report(events.Flushed(copy, error))

    def _packed(self, copy: Copy, source: int, offset: int, content: Content) -> None:
        self._read(self.arena, source, copy)
        self.complete(self.arena, offset, content, copy.checksum)
        self.report(events.Written(copy, "", content.size, is_kept=True))

    def _loaded(self, copy: Copy, offset: int, at: tuple[Space, int], content: Content) -> None:
        intact = self._read(*at, copy)
        self.complete(self.arena, offset, content, copy.checksum if intact else 0)
        self._measured_disk()
        self.report(events.Loaded(copy, intact))

    def _fetched(
        self, copy: Copy, offset: int, address: str, content: Content, intact: bool
    ) -> None:
        self.complete(self.arena, offset, content, copy.checksum if intact else 0)
        if intact:
            self._measured(network=self.host.inward.rate / max(self.host.inward.slowdowns))
        self.report(events.Received(copy, address, intact))

    def _served(
        self, transfer: Transfer, copy: Copy, data: bytes | None, space: Space, offset: int
    ) -> None:
        """A sender keeps a tiny copy's `data`, even if that moves to the arena meanwhile."""
        if data is not None:
            intact = checksum_of(data) == transfer.checksum
        else:
            intact = self._read(space, offset, copy)
            if space is self.spill_file:
                self._measured_disk()
        self.report(events.Sent(copy, damaged=not intact))
        transfer.sent(self, intact)
