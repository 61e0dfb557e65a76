"""Takes the worker's orders, one at a time."""

from __future__ import annotations

import gc
import os
import pickle
from functools import partial
from typing import NoReturn

from slackwater import program
from slackwater.config.limits import MAX_FILE_BYTES
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.libraries import Import
from slackwater.protocol.live import Stale
from slackwater.protocol.observing import timed
from slackwater.protocol.slots import Execute, Forget, Fork, Idle, Prepare, Raised, Result, Shrink
from slackwater.system.linux import trim_heap
from slackwater.task import forking, staying, worker
from slackwater.task.allowance import Allowance
from slackwater.task.console import Console
from slackwater.task.execution import Equipment, Execution
from slackwater.task.imports import ImportClock, import_all
from slackwater.task.inputs import Inputs
from slackwater.task.link import Link
from slackwater.task.live.kept import Kept
from slackwater.task.mapping import ArenaMap
from slackwater.task.outputs import SpillFile
from slackwater.task.prefault import Prefaulter
from slackwater.task.setup import SetUp
from slackwater.task.stopping import Stopper, leave_stopping_to_the_worker
from slackwater.task.witness import Witness

FREEZE_AFTER_IMPORT_SECONDS = 0.02


class Slot:
    def __init__(
        self, link: int, gate: str, arena: int, arena_bytes: int, spill_path: str, files: str
    ) -> None:
        self._setup = SetUp(files)
        self._spill_path = os.path.abspath(spill_path)
        self._descriptors = link, arena
        self._stopper = Stopper()
        self._link = Link(link)
        self._console = Console(self._link)
        self._witness = Witness(self._link)
        spill_file = SpillFile(spill_path)
        arena_map = ArenaMap(arena, arena_bytes)
        self._kept = Kept(arena, arena_map, spill_file)
        inputs, allowance = Inputs(arena_map, spill_file, self._kept), Allowance(gate)
        self._kit = Equipment(self._link, allowance, inputs, arena, spill_file)
        self._prefaulter = Prefaulter(allowance)
        self._imports = ImportClock(self._link)

    def serve(self) -> NoReturn:
        forking.note_own_files(self._spill_path)
        self._shrink()
        gc.freeze()
        while True:
            order = self._link.receive()
            if isinstance(order, Execute):
                self._execute(order)
            elif isinstance(order, Shrink):
                self._shrink()
            elif isinstance(order, Prepare):
                self._prepare(order)
            elif isinstance(order, Fork):
                self._fork(order)
            elif isinstance(order, Import):
                with self._setup.code.put_aside():  # every user's tasks will have these
                    import_all(order)
                self._shrink()
            elif isinstance(order, Forget):
                staying.forget(order.keys)
            del order

    def _shrink(self) -> None:
        self._kit.free_memory()
        self._send_at_rest(Idle())

    def _send_at_rest(self, message: Idle | Result | Raised) -> None:
        self._kit.allowance.rest(task_has_ended=True)
        self._link.send(message)

    def _prepare(self, order: Prepare) -> None:
        self._setup.begin()
        self._setup.use(order.context)
        if unforkable := self._setup.finish(None):
            self._link.send(unforkable)
        self._shrink()

    def _fork(self, order: Fork) -> None:
        in_child = forking.fork(order.address, *self._descriptors)
        if in_child:
            self._kit.allowance.move_to(order.gate)
        self._setup.after_fork(in_child)
        if in_child:
            leave_stopping_to_the_worker()
            forking.note_own_files(self._spill_path)
            self._kept.after_fork()
            self._prefaulter = Prefaulter(self._kit.allowance)
            self._send_at_rest(Idle())
        else:  # a fork's page faults pass for growth
            self._kit.allowance.rest(task_has_ended=True)

    def _give_up(self) -> NoReturn:
        self._link.send(Stale())
        while True:
            self._link.receive()

    def _leave_task(self) -> None:
        if self._kept.must_end:
            self._give_up()
        self._setup.seeds.after_tasks()
        trim_heap()
        self._send_at_rest(Idle())

    def _repeatable(self, order: Execute) -> bytes:
        """A call with its inputs, or nothing if they are large."""
        inputs = order.inputs or []
        if order.inputs is None or sum(each.size for each in inputs) > MAX_FILE_BYTES:
            return b""
        arena = self._descriptors[1]
        data = [each.data or os.pread(arena, each.size, each.offset) for each in inputs]
        return pickle.dumps((order.payload, data))

    def _execute(self, order: Execute) -> None:
        kit, link, allowance = self._kit, self._link, self._kit.allowance
        may_end = not (order.sets_up or staying.has_results())
        if order.context and may_end and self._setup.code.would_leak(order.context.code):
            self._give_up()
        self._stopper.stopped = False
        self._console.begin_task()
        self._imports.reset()
        link.task, link.seconds_waited, imports = order.key, 0.0, self._imports
        program.laps.start(
            lambda: link.seconds_waited + max(allowance.seconds_waited, imports.seconds)
        )
        self._prefaulter.begin_task()
        if order.sets_up:
            self._setup.begin()
        if order.context is not None:
            self._setup.use(order.context)
            self._kept.code = order.context.code
        execution = Execution(kit, order)
        worker.begin_task(link, order.sets_up)
        self._witness.begin_task(order.logs, watch=not order.sets_up)
        outcome = execution.run()
        self._witness.end_task()
        worker.end_task(link)
        self._prefaulter.in_task = False
        if order.sets_up and (unforkable := self._setup.finish(partial(self._repeatable, order))):
            link.send(unforkable)
        if self._stopper.stopped:  # whatever it made of the exception is not its result
            outcome = Failure(Cause.CANCELLED, "was cancelled")
        seconds = program.laps.stop()
        if notable := timed(*program.laps.slowest, imports.seconds):
            link.send(notable)
        # An exception from outside can leave any library half-way through a change.
        tainted = not kit.inputs.let_go() or (self._stopper.stopped and not staying.has_results())
        if tainted and staying.has_results():  # so this process can't be ended
            kit.inputs.arena.leave_to_task()
        with link.lock:
            self._console.end_task()
            link.task = None
        if outcome is None:
            self._leave_task()
            return
        if isinstance(outcome, Failure):
            self._send_at_rest(
                Raised(outcome, tainted, None if self._stopper.stopped else execution.cut)
            )
        else:
            size, checksum, data = outcome.size, outcome.checksum, outcome.data
            facts = outcome.meaning, execution.stays, staying.keeps(order.key), execution.drew
            self._send_at_rest(
                Result(
                    size,
                    checksum,
                    seconds,
                    data,
                    tainted,
                    *facts,
                    execution.cut,
                    execution.checksums,
                )
            )
        self._kept.check()
        if self._kept.must_end:
            self._leave_task()
        if self._imports.seconds > FREEZE_AFTER_IMPORT_SECONDS and not self._kept:
            gc.collect()
            gc.freeze()  # so that later collections don't walk the libraries again
