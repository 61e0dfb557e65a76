"""Runs one task: a chain of steps, each tried again with more memory if it runs short."""

from __future__ import annotations

import errno
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from slackwater import program
from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.slots import Execute, Granted, NeedInputs, NeedOutput, Placed, Usage
from slackwater.serialization import (
    Serialized,
    describe_exception,
    deserialize,
    exception_chain,
    fingerprint,
    pack_exception,
    serialize,
)
from slackwater.system.pages import LEAST_HUGE
from slackwater.task import libc
from slackwater.task.allowance import Allowance
from slackwater.task.filling import fill, helpers_for
from slackwater.task.hooks import THREAD_STACK_BYTES, Hooks
from slackwater.task.inputs import Inputs, insist_on_copies
from slackwater.task.outputs import SpillFile, write_to_arena
from slackwater.task.shortage import ShortageWatch

T = TypeVar("T")

TRIM_BEFORE_BYTES = 16 * MIB  # for a result this large, the worker may need our spare heap
_UNCHANGING = frozenset({type(None), bool, int, float, str, bytes})


@dataclass(frozen=True, slots=True)
class Equipment:
    """What a process keeps from task to task."""

    allowance: Allowance
    watch: ShortageWatch
    hooks: Hooks
    inputs: Inputs
    arena: int
    arena_address: int
    spill_file: SpillFile

    def free_memory(self) -> None:
        program.forget_functions()
        self.inputs.drop_kept()
        libc.trim_heap()


@dataclass(slots=True)
class Stored:
    size: int
    checksum: int
    data: bytes | None


class _Failed(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class _StartOver(Exception):
    """A step that must be tried again has spoilt the value that was carried into it."""


class Execution:
    def __init__(self, kit: Equipment, order: Execute) -> None:
        self._kit = kit
        self._order = order
        self._placed: list[Placed] | dict[int, Placed] = order.inputs or {}
        self._carried: Any = None
        self._mark: int | None = None  # the carried value's fingerprint, if a step can change it
        self._inherited = kit.allowance.last_reported  # what earlier tasks left resident
        self._name = ""
        self._doing = ""  # what to say went wrong, unless it is the task's own code

    def run(self) -> Stored | Failure:
        """Nothing that the task made is alive afterwards, unless user code kept it."""
        try:
            while True:
                try:
                    return self._store(self._compute())
                except _StartOver:
                    self._carried = None
        except _Failed as failed:
            return failed.failure
        finally:
            self._carried = None

    def _compute(self) -> Serialized:
        self._doing = "the task can't be loaded on the worker"
        steps = self._attempt(program.load, self._order.payload)
        for step in steps:
            self._name = step.name
            if self._order.inputs is None and step.inputs:
                self._stage(list(dict.fromkeys(step.inputs)))
            if type(self._carried) in _UNCHANGING:
                self._carried = self._attempt(self._run_step, step)
            else:
                self._mark = fingerprint(self._carried)
                self._carried = self._attempt(self._run_step, step, may_spoil=True)
        self._doing = "the task's result can't be pickled"
        return self._attempt(serialize, self._carried)

    def _run_step(self, step: program.Step) -> Any:
        self._doing = "an input can't be loaded on the worker"
        load, placed = self._kit.inputs.load, self._placed
        values = {at: load(placed[at], step.only_reads) for at in step.inputs}
        self._doing = ""
        hooks = self._kit.hooks
        try:
            hooks.thread_starved, hooks.in_step = False, True
            return step.run(self._carried, values)
        finally:
            hooks.in_step = False

    def _stage(self, positions: list[int]) -> None:
        """Swaps the inputs in place for those of the next step."""
        inputs = self._kit.inputs
        if inputs.is_referred_to() and not inputs.let_go():
            try:
                self._carried = self._attempt(_private_copy, self._carried)
            except _Failed:
                insist_on_copies()
            if not inputs.let_go():
                insist_on_copies()
        granted = self._kit.allowance.ask(lambda usage: NeedInputs(usage, positions))
        self._placed = dict(zip(positions, granted.inputs, strict=True))

    def _attempt(self, action: Callable[[Any], T], argument: Any, *, may_spoil: bool = False) -> T:
        """Repeats an action for as long as it runs short of memory and more can be had."""
        kit = self._kit
        while True:
            kit.watch.arm()
            failure = None
            try:
                outcome = action(argument)
            except BaseException as error:
                kit.allowance.relax()
                short = kit.watch.explains(error)
                self._check_for_refused_write(error)
                peak = kit.allowance.resident()
                wanted = kit.watch.wanted()
                failure = self._describe(error, short)
                if not short:
                    raise _Failed(failure) from None
            else:
                if libc.errno.value == errno.EFAULT and kit.inputs.has_shared:
                    insist_on_copies()
                if not kit.watch.saw_failure():
                    return outcome
                kit.allowance.relax()
                peak, wanted = kit.allowance.resident(), kit.watch.wanted()
            if not self._find_memory(peak, wanted):
                if failure is None:
                    return outcome  # it coped with all that this worker can give
                raise _Failed(failure)
            outcome = None  # type: ignore[assignment]
            if may_spoil and not self._carried_is_intact():
                raise _StartOver

    def _carried_is_intact(self) -> bool:
        if self._mark is None or self._kit.hooks.thread_starved:  # other threads may still run
            return False
        return fingerprint(self._carried) == self._mark

    def _find_memory(self, peak: int, wanted: int) -> bool:
        """Whether another try would have more room than the last."""
        kit = self._kit
        had_kept = kit.inputs.has_kept
        kit.free_memory()
        resident = kit.allowance.resident()
        freed = had_kept or resident + MIB < self._inherited
        self._inherited = 0
        if wanted:
            wanted += max(peak - resident, 0)  # the next try builds that again
        if kit.hooks.import_failed:
            return False
        if kit.allowance.grow(wanted, failed=True):
            return True
        kit.inputs.may_keep = False
        return freed

    def _check_for_refused_write(self, error: BaseException) -> None:
        """A system call that writes into a shared input fails, where other code would crash."""
        if self._kit.inputs.has_shared and (
            libc.errno.value == errno.EFAULT
            or any(
                isinstance(link, OSError) and link.errno == errno.EFAULT
                for link in exception_chain(error)
            )
        ):
            insist_on_copies()

    def _describe(self, error: BaseException, short: bool) -> Failure:
        text = describe_exception(error)
        if self._doing and not short:
            text = f"{self._doing}: {text}"
            BaseException.__setattr__(
                error, "__notes__", [*_notes(error), self._doing.capitalize()]
            )
        traceback = error.__traceback__
        while traceback and traceback.tb_next and traceback.tb_frame.f_globals is globals():
            traceback = traceback.tb_next
        try:
            packed = pack_exception(error.with_traceback(traceback))
        except Exception:
            packed = b""
        return Failure(Cause.MEMORY if short else Cause.RAISED, text, packed, self._name)

    def _store(self, result: Serialized) -> Stored:
        kit, size = self._kit, result.size
        kit.allowance.relax()
        if size <= INLINE_BYTES:
            return Stored(size, result.checksum(), result.tobytes())
        self._carried = None
        offset = self._order.output_offset
        if size > self._order.output_size:
            granted = self._ask_for_output(size)
            if granted.to_disk:
                kit.spill_file.write(granted.offset, result)
                return Stored(size, result.checksum(), None)
            offset = granted.offset
        if size < LEAST_HUGE:
            checksum = result.checksum()
            write_to_arena(kit.arena, offset, result)
            return Stored(size, checksum, None)
        helpers = min(helpers_for(size), kit.allowance.headroom() // THREAD_STACK_BYTES - 2)
        return Stored(size, fill(kit.arena_address + offset, result, helpers), None)

    def _ask_for_output(self, size: int) -> Granted:
        allowance = self._kit.allowance
        if size >= TRIM_BEFORE_BYTES:
            libc.trim_heap()
        # The worker takes back what the process doesn't hold, so stacks to come are counted.
        stacks = 2 * helpers_for(size) * THREAD_STACK_BYTES
        granted = allowance.ask(
            lambda usage: NeedOutput(Usage(usage.resident + stacks, usage.reusable), size)
        )
        allowance.relax()
        return granted


def _private_copy(value: Any) -> Any:
    return deserialize(memoryview(bytearray().join(serialize(value).parts)))


def _notes(error: BaseException) -> list[str]:
    return list(getattr(error, "__notes__", ()))
