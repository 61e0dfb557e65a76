"""Takes the worker's orders, one at a time."""

from __future__ import annotations

import gc
import mmap
import os
import pickle
import time
from functools import partial
from typing import NoReturn

from slackwater.config.limits import MAX_FILE_BYTES
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.slots import Execute, Fork, Idle, Prepare, Raised, Result, Shrink
from slackwater.system.pages import map_shared, unmap_pages
from slackwater.task import forking
from slackwater.task.allowance import Allowance
from slackwater.task.console import Console
from slackwater.task.execution import Equipment, Execution
from slackwater.task.hooks import Hooks
from slackwater.task.inputs import Inputs
from slackwater.task.link import Link
from slackwater.task.outputs import SpillFile
from slackwater.task.prefault import Prefaulter
from slackwater.task.setup import SetUp
from slackwater.task.shortage import ShortageWatch
from slackwater.task.stopping import Stopper, leave_stopping_to_the_worker

FREEZE_AFTER_IMPORT_SECONDS = 0.02


class Slot:
    def __init__(
        self, link: int, arena: int, arena_bytes: int, spill_path: str, files: str
    ) -> None:
        self._setup = SetUp(files)
        self._descriptors = link, arena
        self._stopper = Stopper()
        self._link = Link(link)
        self._console = Console(self._link)
        spill_file = SpillFile(spill_path)
        address = map_shared(arena, arena_bytes, mmap.PROT_READ)
        inputs = Inputs(address, arena_bytes, spill_file)
        allowance, watch = Allowance(self._link), ShortageWatch()
        hooks = Hooks(allowance, watch, lambda: unmap_pages(address, arena_bytes))
        self._kit = Equipment(allowance, watch, hooks, inputs, arena, address, spill_file)
        # An unguarded task's children may be using what it is charged for and has not touched.
        self._prefaulter = Prefaulter(allowance, lambda: hooks.in_step and not hooks.unguarded)

    def serve(self) -> NoReturn:
        kit = self._kit
        kit.hooks.install()
        self._shrink()
        gc.freeze()
        while True:
            order = self._link.receive(kit.allowance.relax)
            if isinstance(order, Execute):
                self._execute(order)
            elif isinstance(order, Shrink):
                self._shrink()
            elif isinstance(order, Prepare):
                self._prepare(order)
            elif isinstance(order, Fork):
                self._fork(order)
            del order

    def _shrink(self) -> None:
        self._kit.free_memory()
        self._link.send(Idle(self._kit.allowance.usage(exact=True)))

    def _prepare(self, order: Prepare) -> None:
        self._setup.begin()
        with self._kit.allowance.lifted():
            self._setup.use(order.context)
        if unforkable := self._setup.finish(None):
            self._link.send(unforkable)
        self._shrink()

    def _fork(self, order: Fork) -> None:
        with self._kit.allowance.lifted():
            in_child = forking.fork(order.address, *self._descriptors)
        self._setup.after_fork(in_child)
        if in_child:
            leave_stopping_to_the_worker()
            self._kit.allowance._lifts = 0
            self._link.send(Idle(self._kit.allowance.usage(exact=True)))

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
        self._stopper.stopped = False
        self._console.begin_task()
        kit.hooks.begin_task()
        kit.inputs.may_keep = True
        link.task, link.seconds_waited, started = order.key, 0.0, time.perf_counter()
        allowance.bytes = order.allowance
        allowance.enforce()
        self._prefaulter.begin_task()
        if order.sets_up:
            self._setup.begin()
        if order.context is not None:
            with allowance.lifted():
                self._setup.use(order.context)
        outcome = Execution(kit, order).run()
        if order.sets_up and (unforkable := self._setup.finish(partial(self._repeatable, order))):
            link.send(unforkable)
        if self._stopper.stopped:  # whatever it made of the exception is not its result
            outcome = Failure(Cause.CANCELLED, "was cancelled")
        set_up = max(link.seconds_waited, kit.hooks.import_seconds)  # these overlap
        seconds = max(time.perf_counter() - started - set_up, 0.0)
        allowance.relax()
        tainted = not kit.inputs.let_go() or kit.hooks.import_failed
        kit.inputs.drop_stale()
        with link.lock:
            self._console.end_task()
            link.task = None
            usage = allowance.usage()
            if isinstance(outcome, Failure):
                link.send(Raised(usage, outcome, tainted))
            else:
                link.send(
                    Result(usage, outcome.size, outcome.checksum, seconds, outcome.data, tainted)
                )
        if kit.hooks.import_seconds > FREEZE_AFTER_IMPORT_SECONDS and not kit.inputs.has_kept:
            gc.collect()
            gc.freeze()  # so that later collections don't walk the libraries again
