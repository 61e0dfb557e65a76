"""Carries out what a worker's state machine asks of its task processes, and reports back."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

from slackwater.config.limits import HOLD_SECONDS
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import effects, events
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.processes.process import Process
from slackwater.net.own_schedulers import Signpost
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.base import Output, session_of
from slackwater.protocol.intents import Intent
from slackwater.protocol.live import Loaded
from slackwater.protocol.memory import Allow, NeedMemory, Recount, ToGate, Window
from slackwater.protocol.observing import Sampled, Timed
from slackwater.protocol.plugins import Applied, plugin_name
from slackwater.protocol.scripts import folder_of
from slackwater.protocol.slots import (
    Access,
    Close,
    Execute,
    FromSlot,
    Idle,
    NeedAccess,
    NeedInputs,
    NeedOutput,
    Outcome,
    Prepared,
    Raised,
    Rested,
    Result,
    Ring,
    ToSlot,
    stand_ins_of,
)
from slackwater.protocol.tokens import Keyring, task_token
from slackwater.runtime import StartError
from slackwater.runtime.measures import anonymous_memory
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.backlog import Backlog, ToProcess
from slackwater.runtime.worker.board import SharedBoard
from slackwater.runtime.worker.gate import Gate
from slackwater.runtime.worker.lookout import Lookout
from slackwater.runtime.worker.meter import Meter
from slackwater.runtime.worker.pacing import Pacing
from slackwater.runtime.worker.processes import Command, TaskProcess, reap_orphans
from slackwater.runtime.worker.recorder import Recorder
from slackwater.runtime.worker.sightings import Sightings
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.uploads import Uploads
from slackwater.task.environment import task_environment

log = logging.getLogger(__name__)

CLOSING_SECONDS = 2.0  # for a task that has a file half written, or plugins to tear down
TEARING_DOWN = "tearing-down"  # a worker takes this name, so that what stops it waits for it
_AT_REST = Result, Raised, Idle, NeedInputs, NeedOutput, Loaded


def _seconds_suspended() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()


class SlotDriver:
    """Owns the task processes.

    After reporting anything to the machine it calls `step`, which must advance the machine and
    carry out its effects. While `congested` is true, what tasks print is dropped.
    """

    def __init__(
        self,
        machine: WorkerMachine,
        arena: Arena,
        spill: SpillFile,
        settings: WorkerSettings,
        step: Callable[[], None],
        congested: Callable[[], bool],
        schedulers: Schedulers,
        token: Keyring,
        sightings: Sightings,
        board: SharedBoard,
    ) -> None:
        self._machine = machine
        self._arena = arena
        self._spill = spill
        self._settings = settings
        self._step = step
        self._congested = congested
        self.porter_memory: Callable[[], int] = lambda: 0
        self.declare: Callable[[TaskProcess, Intent], None] = lambda process, intent: None
        self._board = board
        self.pacing = Pacing(machine, board, step, lambda: self._closed)
        self._schedulers, self._token = schedulers, token
        self._loop = asyncio.get_running_loop()
        self._processes: dict[int, TaskProcess] = {}
        self._backlog = Backlog(self._carry_out)
        self._files = spill.path.with_name(spill.path.name + "-files").absolute()
        self._uploads = Uploads(self._files, schedulers, token, self._upload_stored)
        self.packages = self._uploads.packages
        self._lookout = Lookout(machine, self._processes, sightings)
        self.recorder = Recorder(settings.memory_limit, self._lookout.running)
        self._closed = self._has_forked = self._has_worked = False
        self._errands = Errands()
        self._signpost = Signpost()
        self._behind_punches: dict[int, asyncio.Task[None]] = {}  # by process
        self._lease, self._suspended = 0.0, _seconds_suspended()
        machine.store.disk.takes_pages = True
        self._meter = Meter(
            machine, arena, settings, self._processes, lambda: board.resident + self.porter_memory()
        )
        self.before_step = self._meter.before_step

    async def close(self, before_teardowns: Awaitable[object] | None) -> None:
        self._closed = True
        self._uploads.stop_following()
        for card in self._machine.board.offered:  # as after an error
            self._board.withdraw(card)
        tears_down = self._machine.slots.setup.tears_down
        if any(self._machine.slots.setup.teardown_order()):
            with contextlib.suppress(OSError):
                Path("/proc/self/comm").write_text(TEARING_DOWN)
        processes = list(self._processes.values())
        for process in processes:
            is_idle = process.is_between_tasks or process.is_closing
            if not (tears_down or is_idle or self._is_writing(process)):
                process.kill()
            process.silence()
        await asyncio.gather(*(each.finish_task(CLOSING_SECONDS) for each in processes))
        if before_teardowns:
            await before_teardowns
        await self._tear_down()
        for process in processes:
            process.kill()
        lives = asyncio.gather(*(each.life for each in processes), return_exceptions=True)
        await self._spill.prober.wait_for(lives)
        self._lookout.ties.close()
        self._spill.prober.run(self._uploads.remove_all)

    async def _tear_down(self) -> None:
        """Task processes go first, as a base may take away what they use."""
        slots, processes = self._machine.slots, dict(self._processes)
        for process in processes.values():
            process.silence()
        for turn in slots.setup.teardown_order():
            closing = [(each, processes[each.index]) for each in turn if each.index in processes]
            await asyncio.gather(*(_close(process, each) for each, process in closing))
            await self._errands.wait()
            for each in turn:
                _note_lost_teardowns(each)
                each.charge(0)

    @property
    def must_watch(self) -> bool:
        return self._meter.must_watch

    def tick(self) -> None:
        if self._has_forked:
            reap_orphans([process.pid for process in self._processes.values()])
        self._uploads.try_again()
        self._backlog.try_again()
        self._lookout.report_effects()
        self._meter.tick()
        self._lookout.tick()
        self._signpost.show(self._schedulers.addresses)

    @property
    def leans_on_disk(self) -> bool:
        """Whether something may be waiting for the spill disk, in calls that can't be timed."""
        is_leant_on = any(each.leans_on_disk for each in self._machine.slots.all)
        return is_leant_on or self._uploads.leans_on_disk or bool(self._lookout.blocked)

    def find_stuck(self, seconds: float, is_disk_hung: bool) -> list[int]:
        return self._lookout.find_stuck(seconds, self._behind_punches, is_disk_hung)

    def _is_writing(self, process: TaskProcess) -> bool:
        return process.is_writing(self._board.began_at.get(process.index, 0.0))

    def perform(self, effect: effects.SlotEffect) -> None:
        if type(effect) is effects.Offer:
            for _, order in effect.fresh:
                if order.output_size:
                    self._arena.claim(order.output_offset, order.output_size)
            return self._board.offer(effect)
        if type(effect) is effects.Tell and not self._backlog.effects:
            return self._tell(effect.slot, effect.message)
        self.pacing.wake_dealt()
        match effect:
            case effects.Start() | effects.Tell() | effects.End() | effects.Cull():
                self._backlog.perform(effect)
            case effects.Leased():
                self._renew(effect.until)
            case effects.Install():
                self._uploads.install(effect)
            case effects.Uninstall():
                self._uploads.uninstall(effect.folder)

    def _carry_out(self, effect: ToProcess) -> None:
        match effect:
            case effects.Start():
                self._start(effect.slot, effect.parent)
            case effects.Tell():
                self._tell(effect.slot, effect.message)
            case effects.End():
                self._end(effect.slot)
            case effects.Cull():
                self._cull(effect.slot)

    def _cull(self, index: int) -> None:
        task, process = self._machine.slots.at(index).task, self._processes[index]
        if task and task.abandoned and not self._is_writing(process):  # it may have ended meanwhile
            process.kill()
            self._lookout.report_effect(process)
            self._report(events.SlotDied(index, -signal.SIGKILL))
            self._loop.call_soon(self._step)

    def _renew(self, until: float) -> None:
        """The machine's clock misses a suspension, which may have come since it asked."""
        before, self._suspended = self._suspended, _seconds_suspended()
        self._lease = until + before
        if self._suspended > before + HOLD_SECONDS:
            self._report(events.Signal.SUSPENDED)
        for process in self._processes.values():
            process.gate.renew(self._lease)

    def _report(self, event: Any) -> None:
        self._machine.handle(event, time.monotonic())

    def _tell(self, index: int, message: ToSlot | Execute | ToGate) -> None:
        process, slot = self._processes[index], self._machine.slots.at(index)
        if isinstance(message, Execute):
            if message.output_size:
                self._arena.claim(message.output_offset, message.output_size)
            process.gate.begin_task(message.allowance)
            return self.pacing.dealt(process, self._board.deal(index, message))
        self.pacing.wake_dealt()
        if isinstance(message, Recount):
            process.gate.trim(message.keep, partial(self._recount, process))
        elif isinstance(message, Window):
            process.gate.page(message, self._files.parent)
        elif isinstance(message, Allow):
            self._meter.fit_crowds()
            process.gate.allow(message.allowance, message.denied, message.cleared)
        else:
            if slot.output is not None and slot.output.offset >= 0:
                self._arena.claim(slot.output.offset, slot.output.size)
            elif slot.output is not None:
                self._behind_punches[index] = asyncio.create_task(self._let_write(process, message))
                return
            process.tell(message)

    async def _let_write(self, process: TaskProcess, message: ToSlot) -> None:
        await self._spill.finish_punching()
        self._behind_punches.pop(process.index, None)
        if process.is_up:
            process.tell(message)

    def _recount(self, process: TaskProcess) -> None:
        if process.is_up:
            holding = process.gate.lower(thoroughly=True)
            if anonymous_memory(process.pid):  # a dying one seems empty, but forks have its pages
                self._report(events.SlotSaid(process.index, holding))
                self._step()

    def _hear(self, index: int, message: FromSlot | NeedMemory) -> None:
        process = self._processes[index]
        if isinstance(message, Ring):
            process.gate.wake_guard()
            return self.pacing.step_now()
        if type(message) is not Sampled:
            self._machine.collect(time.monotonic())
        if isinstance(message, Rested):
            self._board.heard(index, process.messages)
            return self._slot_said(index, self._board.outcome(message))
        self._slot_said(index, message)
        self._board.heard(index, process.messages)
        self.pacing.catch_up()  # if the message led to no step

    def _slot_said(self, index: int, message: FromSlot | Outcome | NeedMemory) -> None:
        if isinstance(message, Output) and self._congested():
            return
        slot, process = self._machine.slots.at(index), self._processes[index]
        self._has_worked = True
        if isinstance(message, Applied):  # even from one that is ending
            return self._report(events.SlotSaid(index, message))
        if isinstance(message, NeedMemory) and process.is_closing:  # it asks until it has enough
            if self._machine.slots.lend_for_teardown(slot, message.wanted):
                process.gate.allow(slot.allowance, denied=False)
            elif not slot.owes:
                may_free = self._machine.slots.working() or self._machine.store.leaving
                process.starve(is_in_vain=self._closed or not may_free)
            return None if self._closed else self._step()
        if isinstance(message, Prepared) and message.failed_preload:
            process.silence()
            self._errands.start(_refuse(message.failed_preload))
            return
        if isinstance(message, Intent):
            return self.declare(process, message)
        if isinstance(message, NeedAccess):
            if slot.task is None:  # it is ending
                return
            token = task_token(self._token.tokens[0], session_of(slot.task.run.key))
            addresses, asker = ",".join(self._schedulers.addresses), slot.task.run
            self._signpost.show(self._schedulers.addresses)
            process.tell(Access(addresses, token, asker.depth, asker.key))
        run = slot.task.run if slot.task else None
        if run is not None:
            self._lookout.sightings.heard(message, run.key, run.group, slot.started)
        if isinstance(message, Timed) or self.recorder.heard(message):
            return
        if isinstance(message, NeedMemory):
            self._lookout.report_effects()
        if isinstance(message, _AT_REST):
            self._meter.report_paging(process)
            self._report(events.SlotSaid(index, process.gate.lower()))
        self._report(events.SlotSaid(index, message))
        if type(message) is Result and len(self._machine.slots.queue) > 1:
            return self.pacing.step_soon()
        self._step()
        if isinstance(message, Raised) and message.failure.exception:
            self._meter.measure()  # its process pays for what this took only until its next order

    def _slot_died(self, index: int, code: int) -> None:
        if not self._has_worked and code >= 0:
            raise StartError(f"a task process could not start (exit code {code})")
        self.recorder.note(logging.WARNING, f"a task process ended with code {code}")
        gate = self._processes[index].gate
        died = events.SlotDied(index, code, gate.was_refused, gate.outgrew, gate.was_overheld)
        died.overreached, died.had_effect = gate.overreached, gate.may_have_acted
        died.had_begun, died.lacked_disk = gate.has_taken_task, gate.lacked_disk
        self._machine.collect(time.monotonic())
        self._report(died)
        self._step()

    def _upload_stored(self, outcome: events.Installed) -> None:
        if not self._closed:
            self._report(outcome)
            self._loop.call_soon(self._step)

    def _start(self, index: int, parent: int | None) -> None:
        if self._closed:
            return
        cap, allowance = self._settings.memory_limit, self._machine.slots.at(index).allowance
        self._has_forked |= parent is not None
        ties, room = self._lookout.ties.address, self._meter.room_for_a_crowd
        origin = self._command() if parent is None else self._processes[parent]
        gate = Gate(cap, allowance, self._arena.descriptor, ties, room)
        try:
            process = TaskProcess(index, origin, self._hear, self._slot_died, gate)
        except OSError:
            gate.close()
            raise
        self._board.join(index)
        self._processes[index] = process
        process.gate.renew(self._lease)
        process.gate.may_page(self._meter.pageable)
        process.life.add_done_callback(lambda life: life.cancelled() or life.result())

    def _command(self) -> Command:
        arena, pid = self._arena, os.getpid()
        spill_path = f"/proc/{pid}/fd/{self._spill.descriptor}"
        arguments = arena.descriptor, arena.span, spill_path, self._files, self._board.path, pid
        variables = os.environ | self._signpost.variables
        return Command(
            list(map(str, arguments)),
            arena.descriptor,
            task_environment(variables, self._settings.memory_limit // self._settings.slots),
        )

    def _end(self, index: int) -> None:
        def gone(_: object) -> None:
            ended = self._processes.pop(index)
            gate, pid = ended.gate, ended.named_after
            self._board.leave(index)
            for name in str(pid), folder_of(pid), stand_ins_of(pid):
                self._uploads.discard(name)
            _note_lost_teardowns(slot)
            if not self._closed:
                self._report(events.Ended(index, gate.may_have_acted))
                self._step()

        if not (process := self._processes.get(index)):
            return
        slot = self._machine.slots.at(index)
        if (slot.owes or slot.has_served) and process.is_between_tasks:
            process.silence()
            self._errands.start(_close(process, slot))
        else:
            process.kill()
            if slot.ousted:
                self._lookout.report_effect(process)
        process.life.add_done_callback(gone)


async def _close(process: TaskProcess, slot: Process) -> None:
    await process.close(Close(slot.owes, slot.has_served))


def _note_lost_teardowns(slot: Process) -> None:
    for source in slot.owes if slot.is_used or slot.task else ():
        log.error("a process was killed before the teardown of the plugin %s", plugin_name(source))


async def _refuse(reason: str) -> None:
    raise StartError(reason)
