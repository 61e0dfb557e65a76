"""Drives a real WorkerMachine, and carries out its effects on a fake arena, disk and network."""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec

from simulator.clock import Action, Violation
from simulator.peer import Peer
from simulator.promises import WorkerWatch
from simulator.slot import MESSAGE_SECONDS, Slot
from simulator.space import Content, Space
from simulator.transfers import Transfer
from simulator.work import checksum_of, key_of
from slackwater.config.limits import MIB, STALL_SECONDS
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import effects
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.machine import WorkerMachine
from slackwater.protocol import workers as link
from slackwater.protocol.slots import FromSlot

if TYPE_CHECKING:
    from simulator.world import Host, World

PROCESS_BYTES = 15 * MIB
OVERHEAD = PROCESS_BYTES + MIB  # far less slack than a real worker has, so that errors show
WOBBLE = 2 * MIB  # by which its measure of that varies


class Worker(Peer):
    decoder = msgspec.msgpack.Decoder(list[link.ToWorker])

    def __init__(self, world: World, settings: WorkerSettings, host: Host) -> None:
        super().__init__(world, settings.name, host)
        self.settings = settings
        self.address = f"{settings.host}:{settings.port}"
        self.machine = WorkerMachine(settings, OVERHEAD)
        self.watch = WorkerWatch(self, PROCESS_BYTES)
        self.arena = Space(self.watch.disturbed)
        self.spill_file = Space(self.watch.disturbed)
        self.slots: dict[int, Slot] = {}
        self.disk_full = 0  # how many faults are filling it
        self.blocked = 0  # how many faults keep others from reading from it
        self.retired = False
        self._process = world.random.getrandbits(62)
        self.after(0.0, self._tick)

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        machine = self.machine
        machine.store.now = self.clock.now
        action(*arguments)
        machine.advance()
        for effect in machine.effects:
            self._carry_out(effect)
        machine.effects.clear()
        if machine.outbox:
            self.watch.said(machine.outbox)
            if self.socket is not None:
                self.socket.send(machine.outbox)
            machine.outbox.clear()
        self.watch.check()
        if self.retired:
            self.world.retired(self)

    def greet(self) -> None:
        hello = self.machine.register(self.address, self._process, {}, [])
        self.machine.outbox.append(hello)

    def heartbeat(self) -> None:
        self.machine.measured(OVERHEAD + self.world.random.randrange(WOBBLE))
        self.machine.outbox.append(self.machine.measure())

    def disconnected(self) -> None:
        self.machine.disconnected()
        self.retired |= self.machine.health.draining

    def drain(self) -> None:
        self.retired |= self.socket is None
        self.machine.drain()
        self.after(self.settings.drain_timeout, self._carry_out, effects.Exit())

    def receive(self, messages: list[link.ToWorker]) -> None:
        for message in messages:
            self.watch.hears(message)
            self.machine.handle(message)

    def slot_said(self, index: int, message: FromSlot) -> None:
        if (trace := self.world.network.trace) is not None:
            trace(f"{self.name} slot {index} says {message!r}")
        self.machine.slot_said(index, message)

    def serve(self, transfer: Transfer) -> None:
        if self.blocked:
            self.after(STALL_SECONDS, transfer.sent, self, False)
            return
        copy = self.machine.store.lend(transfer.key, transfer.checksum)
        if copy is None:
            transfer.sent(self, False)
            return
        seconds = transfer.seconds(self.host, copy.size)
        if not copy.ready:
            seconds = max(seconds, self.host.disk.carry(copy.size))
        place = (self.arena, copy.offset) if copy.ready else (self.spill_file, copy.disk)
        self.after(seconds, self._served, transfer, copy, *place)

    def complete(self, space: Space, offset: int, content: Content, checksum: int) -> None:
        if space.contents.get(offset) is not content:
            raise Violation(f"{self.name} reused space while key {content.key} was written to it")
        content.checksum = checksum

    def _tick(self) -> None:
        self.after(self.world.pace.worker_tick, self._tick)
        self.machine.tick()

    def _carry_out(self, effect: effects.Effect) -> None:
        if (trace := self.world.network.trace) is not None:
            trace(f"{self.name} does {effect!r}")
        match effect:
            case effects.Tell(index, message):
                self.after(MESSAGE_SECONDS, self.slots[index].resume, message)
            case effects.Respawn(index):
                self.slots[index] = Slot(self, index, self.slots.get(index))
            case effects.Punch(offset, size, on_disk):
                (self.spill_file if on_disk else self.arena).punch(offset, size)
            case effects.Fill(offset, data):
                self.arena.write(offset, Content(key_of(data), checksum_of(data), len(data)))
            case effects.Write(copy):
                content = self.spill_file.write(copy.disk, Content(copy.key, 0, copy.size))
                seconds = self.host.disk.carry(copy.size)
                self.after(seconds, self._written, copy, copy.offset, copy.disk, content)
            case effects.Read(copy):
                content = self.arena.write(copy.offset, Content(copy.key, 0, copy.size))
                seconds = self.host.disk.carry(copy.size)
                self.after(seconds, self._loaded, copy, copy.offset, copy.disk, content)
            case effects.Fetch(copy, address):
                content = self.arena.write(copy.offset, Content(copy.key, 0, copy.size))
                done = partial(self._fetched, copy, copy.offset, address, content)
                Transfer(self.world, self, self.host, copy.key, copy.checksum, done).start(address)
            case effects.Exit():
                self.retired = True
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
        self.machine.health.disk_rate = self.host.disk.rate / max(self.host.disk.slowdowns)
        self.machine.store.written(copy, "No space left on device" if self.disk_full else "")

    def _loaded(self, copy: Copy, offset: int, disk: int, content: Content) -> None:
        intact = self._read(self.spill_file, disk, copy)
        self.complete(self.arena, offset, content, copy.checksum if intact else 0)
        self.machine.store.loaded(copy, intact)

    def _fetched(
        self, copy: Copy, offset: int, address: str, content: Content, intact: bool
    ) -> None:
        self.complete(self.arena, offset, content, copy.checksum if intact else 0)
        if intact:
            self.machine.health.network_rate = self.host.inward.rate
        self.machine.store.fetched(copy, address, intact)

    def _served(self, transfer: Transfer, copy: Copy, space: Space, offset: int) -> None:
        if copy.data is not None:
            intact = checksum_of(copy.data) == transfer.checksum
        else:
            intact = self._read(space, offset, copy)
        if not intact:
            self.machine.store.damaged(copy)
        self.machine.store.returned(copy)
        transfer.sent(self, intact)
