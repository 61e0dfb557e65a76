"""Things that go wrong. Each takes a process's name, and lasts `seconds`, or for ever."""

from __future__ import annotations

from math import inf
from signal import SIGKILL
from typing import Any

from simulator.clock import Action
from simulator.network import ANYONE
from simulator.peer import Peer
from simulator.scheduler import Journal, Scheduler
from simulator.worker import Worker
from simulator.world import World
from slackwater.protocol.base import Cause


class Faults:
    def __init__(self, world: World) -> None:
        self._world = world

    def later(self, seconds: float, fault: Action, *arguments: Any) -> None:
        self._world.after(seconds, fault, *arguments)

    def crash(self, name: str, seconds: float | None = None, silently: bool = False) -> None:
        """A worker or the scheduler restarts after `seconds`. A client never does."""
        world, process = self._world, self._process(name)
        if not process.alive:
            return
        process.crash(silently)
        if isinstance(process, Worker) and not silently:
            del world.addresses[process.address]
        restarts = isinstance(process, Worker | Scheduler)
        self._begin(f"{name} crashes", seconds if restarts else None, world.restart, name)

    def restore(self, backup: Journal, seconds: float) -> None:
        """The scheduler stops, and starts again from an earlier copy of its journal."""
        self.crash(self._world.scheduler.name, seconds)
        self._world.journal, backup.is_restored = backup, True

    def freeze(self, name: str, seconds: float | None = None) -> None:
        process = self._process(name)
        process.freeze()
        self._begin(f"{name} freezes", seconds, process.thaw)

    def cut(self, sender: str, receiver: str, seconds: float | None = None) -> None:
        """One direction only. Either name may be ANYONE."""
        network = self._world.network
        network.cut(sender, receiver)
        self._begin(f"{sender} can't reach {receiver}", seconds, network.heal, sender, receiver)

    def isolate(self, name: str, seconds: float | None = None) -> None:
        self.cut(name, ANYONE, seconds)
        self.cut(ANYONE, name, seconds)

    def estrange(self, name: str, seconds: float | None = None) -> None:
        """A worker and the scheduler can't reach each other, though both reach everyone else."""
        self.cut(name, self._world.scheduler.name, seconds)
        self.cut(self._world.scheduler.name, name, seconds)

    def block_data(self, name: str, seconds: float | None = None) -> None:
        """Nobody can read from a worker, though its link to the scheduler works."""
        worker = self._world.workers[name]
        self._block(worker, +1)
        self._begin(f"{name} can't be read from", seconds, self._block, worker, -1)

    def reset(self, name: str) -> None:
        """Breaks a worker's or client's connection to the scheduler."""
        process = self._process(name)
        assert isinstance(process, Peer)
        process.after(0.0, process.hang_up)
        self._begin(f"{name}'s connection is reset")

    def terminate(self, name: str) -> None:
        """SIGTERM, on which a worker drains."""
        worker = self._world.workers[name]
        worker.after(0.0, worker.drain)
        self._begin(f"{name} is told to stop")

    def kill_task_process(self, name: str) -> None:
        worker = self._world.workers[name]
        worker.after(0.0, self._kill, worker)
        self._begin(f"a task process of {name} is killed")

    def fill_disk(self, name: str, seconds: float | None = None) -> None:
        worker = self._world.workers[name]
        self._world.short_of_room = True
        self._fill(worker, +1)
        self._begin(f"{name}'s disk is full", seconds, self._fill, worker, -1)

    def slow_disk(self, name: str, factor: float, seconds: float | None = None) -> None:
        slowdowns = self._world.workers[name].host.disk.slowdowns
        slowdowns.append(factor)
        self._begin(f"{name}'s disk is slow", seconds, slowdowns.remove, factor)

    def slow_link(self, name: str, factor: float, seconds: float | None = None) -> None:
        host = self._world.workers[name].host
        for pipe in host.inward, host.outward:
            pipe.slowdowns.append(factor)
            pipe.well_at = max(pipe.well_at, self._world.clock.now + (seconds or inf))
            self._begin(f"{name}'s link is slow", seconds, pipe.slowdowns.remove, factor)

    def slow_tasks(self, name: str, factor: float, seconds: float | None = None) -> None:
        slowdowns = self._world.workers[name].slowdowns
        slowdowns.append(factor)
        self._begin(f"{name}'s tasks are slow", seconds, slowdowns.remove, factor)

    def corrupt_disk(self, name: str, share: float = 1.0) -> None:
        for content in self._world.workers[name].spill_file.contents.values():
            content.rotten |= self._world.random.random() < share
        self._begin(f"{name}'s disk is corrupted")

    def _kill(self, worker: Worker) -> None:
        if not worker.slots:
            return
        index, slot = self._world.random.choice(list(worker.slots.items()))
        if given := worker.machine.slots.at(index).task:  # even if that is still on its way there
            self._world.work.tasks[given.run.key].excuse(Cause.CRASHED)
        slot.die(-SIGKILL)

    def _fill(self, worker: Worker, change: int) -> None:
        worker.disk_full += change

    def _block(self, worker: Worker, change: int) -> None:
        worker.blocked += change
        if worker.blocked == change:
            self._world.blockades.began(worker)

    def _process(self, name: str) -> Peer | Scheduler:
        world = self._world
        if name == world.scheduler.name:
            return world.scheduler
        return world.workers.get(name) or next(c for c in world.clients if c.name == name)

    def _begin(
        self, what: str, seconds: float | None = None, undo: Action | None = None, *arguments: Any
    ) -> None:
        world = self._world
        world.faults += 1
        if world.network.trace is not None:
            world.network.trace(f"FAULT {what}" + (f" for {seconds:.3f} s" if seconds else ""))
        if seconds is not None and undo is not None:
            world.after(seconds, undo, *arguments)
