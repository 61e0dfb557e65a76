"""Tells a worker's state machine what its node holds, and what its task processes wait for."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping

from slackwater.config.limits import HUGE_PAGE, MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import events
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.paging import most_paged
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.gate import Gate
from slackwater.runtime.worker.processes import TaskProcess
from slackwater.runtime.worker.watchdog import Watchdog

MEASURE_SECONDS = 0.1  # at most, between the worker's looks at itself, while it is doing anything


class Meter:
    """`beside` gives what the node holds outside the worker process, its arena and its tasks."""

    def __init__(
        self,
        machine: WorkerMachine,
        arena: Arena,
        settings: WorkerSettings,
        processes: Mapping[int, TaskProcess],
        beside: Callable[[], int],
    ) -> None:
        self._machine = machine
        self._arena = arena
        self._processes = processes
        self._beside = beside
        self._watchdog = Watchdog(settings.memory_limit, slots=settings.slots)
        self._crowds: list[Gate] = []
        self.measure()

    @property
    def must_watch(self) -> bool:
        """Whether ticks must be frequent, since only they would see some of what tasks take."""
        return self._watchdog.has_own_cgroup and bool(self._machine.assigned)

    @property
    def pageable(self) -> int:
        disk = self._machine.store.disk
        return min(disk.room, most_paged(self._machine.ledger.cap, disk))

    def tick(self) -> None:
        machine, overhead = self._machine, self.measure()
        held = self._arena.resident
        for slot in machine.slots.everyone:
            if (process := self._processes.get(slot.index)) and process.is_up:
                held += process.gate.touched
                process.gate.may_page(self.pageable)
                process.gate.rouse_sleepers()
                self.report_paging(process)
                may_wait = slot.request or process.gate.is_over  # whoever waited may have ended
                if may_wait and (need := process.gate.need()):
                    machine.collect(time.monotonic())
                    machine.handle(events.SlotSaid(slot.index, need), time.monotonic())
        self._watchdog.compare_with_cgroup(held)
        held += overhead - self._watchdog.slack - self._for_arena + machine.ledger.heap
        machine.health.peak = max(machine.health.peak, held)

    def before_step(self) -> None:
        has_freed = self._machine.ledger.heap < self._measured_heap - MIB  # it may be resident yet
        is_due = time.monotonic() > self._measured_at + MEASURE_SECONDS
        if has_freed or self._arena.unfreed or is_due:
            self.measure()
        self.fit_crowds()

    def room_for_a_crowd(self) -> int:
        gates = (each.gate for each in self._processes.values() if each.is_up)
        self._crowds = [each for each in gates if each.crowd.is_many]
        return (self._machine.ledger.untouched + self._watchdog.slack) // max(len(self._crowds), 1)

    def fit_crowds(self) -> None:
        """Comes before memory that the machine has given away is used."""
        if self._crowds:
            room = self.room_for_a_crowd()
            for gate in self._crowds:
                gate.fit_crowd(room)

    def report_paging(self, process: TaskProcess) -> None:
        if paged := process.gate.paged():
            self._machine.handle(events.SlotSaid(process.index, paged), time.monotonic())

    def measure(self) -> int:
        """Reports the ledger's overhead, and returns it."""
        self._measured_heap, self._measured_at = self._machine.ledger.heap, time.monotonic()
        overhead = self._watchdog.overhead(self._measured_heap) + self._beside()
        if unfreed := self._arena.take_unfreed():
            self._machine.handle(events.Unfreed(unfreed), time.monotonic())
        self._for_arena = self._arena.slack + HUGE_PAGE * len(unfreed)
        overhead += self._for_arena
        self._machine.handle(events.Measured(overhead), time.monotonic())
        return overhead
