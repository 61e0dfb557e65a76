"""Watches what running tasks do: their effects, their connections, and what holds them up."""

from __future__ import annotations

import time
from collections.abc import Container, Iterator, Mapping

from slackwater.core.worker import events
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.rereading import UNREADABLE_SECONDS
from slackwater.runtime.measures import is_uninterruptible
from slackwater.runtime.worker.hindrances import Hindrances
from slackwater.runtime.worker.processes import TaskProcess
from slackwater.runtime.worker.sightings import Running, Sightings
from slackwater.runtime.worker.ties import Ties
from slackwater.runtime.worker.unanswered import Watched

TIE_SECONDS = 1.0  # between looks for the programs that tasks have started

BLOCKED_SECONDS = 1.0  # between looks for processes that wait for a device


class Lookout:
    def __init__(
        self, machine: WorkerMachine, processes: Mapping[int, TaskProcess], sightings: Sightings
    ) -> None:
        self.sightings = sightings
        self.ties, self._tied_at = Ties(), 0.0
        self._machine = machine
        self._processes = processes
        self._hindrances = Hindrances()
        self.blocked: set[int] = set()  # processes that waited for some device at two looks running
        self._asleep, self._looked_at = set[int](), 0.0
        self._on_disk: dict[tuple[int, int], float] = {}  # seconds, by process and call

    def tick(self) -> None:
        pagers = ((task.run.key, slot.pager) for slot, task, _ in self._at_work())
        paged = {key: pager.latest.on_disk for key, pager in pagers if pager}
        self.sightings.look(running := self.running(), paged)
        hindered = self._hindrances.measure(running)
        if hindered:
            self.report_effects()
            self._machine.handle(hindered, time.monotonic())
        pages = {each.pid: each.gate.shared for each in self._processes.values() if each.is_up}
        self.sightings.dialling.look(
            [Watched(e.key, e.started, e.pid, pages[e.pid]) for e in running]
        )
        if (now := time.monotonic()) > self._tied_at + TIE_SECONDS:
            self._tied_at = now
            self.ties.follow(each.pid for each in running)
        if now > self._looked_at + BLOCKED_SECONDS:
            asleep = {at for at, each in self._processes.items() if is_uninterruptible(each.pid)}
            self.blocked, self._asleep, self._looked_at = asleep & self._asleep, asleep, now

    def running(self) -> list[Running]:
        return [
            Running(task.run.key, task.run.group, slot.started, process.pid)
            for slot, task, process in self._at_work()
        ]

    def report_effects(self) -> None:
        """Comes before a victim may be chosen."""
        for _, _, process in self._at_work():
            self.report_effect(process)

    def report_effect(self, process: TaskProcess) -> None:
        if process.gate.may_have_acted:
            acted = events.Acted(process.index, is_sure=process.gate.had_effect)
            self._machine.handle(acted, time.monotonic())

    def find_stuck(
        self, seconds: float, behind_punches: Container[int], is_disk_hung: bool
    ) -> list[int]:
        """The processes that have long been in one call to the disk, or that a hung one blocks.

        Time is counted in ticks.
        """
        calls = (
            (index, each.gate.disk_call or -(index in behind_punches))
            for index, each in self._processes.items()
            if each.is_up
        )
        self._on_disk = {call: self._on_disk.get(call, 0.0) + seconds for call in calls if call[1]}
        stuck = {index for (index, _), took in self._on_disk.items() if took > UNREADABLE_SECONDS}
        blocked = (each.index for each, _, _ in self._at_work() if each.index in self.blocked)
        return sorted(stuck.union(blocked if is_disk_hung else ()))

    def _at_work(self) -> Iterator[tuple[Process, Task, TaskProcess]]:
        for slot in self._machine.slots.all:
            if slot.task and (process := self._processes.get(slot.index)) and process.is_up:
                yield slot, slot.task, process
