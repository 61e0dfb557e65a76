"""Runs one task: a chain of steps, and then the storing of its result."""

from __future__ import annotations

import contextlib
import errno
from dataclasses import dataclass
from typing import Any

from slackwater import program
from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.memory import Stage
from slackwater.protocol.slots import (
    Execute,
    Granted,
    InputsCopied,
    NeedInputs,
    NeedOutput,
)
from slackwater.serialization import (
    Serialized,
    describe_exception,
    deserialize,
    exception_chain,
    pack_exception,
    serialize,
)
from slackwater.system.linux import trim_heap
from slackwater.system.pages import LEAST_HUGE
from slackwater.task import draws, staying
from slackwater.task.allowance import Allowance
from slackwater.task.filling import fill
from slackwater.task.inputs import Inputs
from slackwater.task.link import Link
from slackwater.task.live.offering import load_reused
from slackwater.task.outputs import SpillFile, write_to_arena
from slackwater.task.witness import traceback_text

WORTH_FREEING = 16 * MIB  # of stored inputs: less is not worth a message


@dataclass(frozen=True, slots=True)
class Equipment:
    """What a process keeps from task to task."""

    link: Link
    allowance: Allowance
    inputs: Inputs
    arena: int
    spill_file: SpillFile

    def free_memory(self) -> None:
        program.forget_functions()
        self.inputs.kept.drop()
        trim_heap()


@dataclass(slots=True)
class Stored:
    size: int
    checksum: int
    meaning: int
    data: bytes | None


class Execution:
    def __init__(self, kit: Equipment, order: Execute) -> None:
        self._kit = kit
        self._order = order
        self._placed = dict(enumerate(order.inputs or ()))
        self._carried: Any = None
        self.stays = False  # the result is a stub, and its value is kept here
        self.drew: dict[int, str] | None = None  # see Done.drew
        self._given: dict[draws.Given, str] = {}  # with the name of the step that took each
        self._name = ""
        self._doing = ""  # what to say went wrong, unless it is the task's own code

    def run(self) -> Stored | Failure | None:
        """None if it is left to another process, unbegun.

        Nothing that the task made is alive afterwards, unless user code kept it.
        """
        try:
            result = self._compute()
            if self._given:
                self._doing = ""
                self.drew = draws.marks(self._given)
        except BaseException as error:
            return self._describe(error)
        finally:
            self._carried = None
            self._given.clear()
        return None if result is None else self._store(result)

    def _compute(self) -> Serialized | None:
        self._doing = "the task can't be loaded on the worker"
        steps = program.load(self._order.payload)
        kit, inputs = self._kit, self._placed.values()
        self._name, self._doing = steps[0].name, "an input can't be loaded on the worker"
        if not load_reused(kit.inputs.kept, kit.link, kit.allowance, inputs, steps[0]):
            return None
        kit.inputs.prepare(inputs)
        is_stepwise, has_absent = self._order.inputs is None, any(e.is_absent for e in inputs)
        for step in steps:
            self._name = step.name
            is_stepwise = is_stepwise or (has_absent and any(map(self._lacks, step.inputs)))
            if is_stepwise and step.inputs:
                self._stage(list(dict.fromkeys(step.inputs)))
            self._carried = self._run_step(step, is_last=step is steps[-1])
        self._doing = "the task's result can't be pickled"
        try:
            result = serialize(self._carried)
        except Exception as error:
            if self._order.sets_up or any(map(_is_refusal, exception_chain(error))):
                raise
            self.stays = True
            return staying.keep(self._order.key, self._carried, error)
        staying.keep_referents(self._order.key)
        return result

    def _run_step(self, step: program.Step, is_last: bool) -> Any:
        kit, placed = self._kit, self._placed
        self._doing = "an input can't be loaded on the worker"
        given: list[draws.Given] = []
        values = {at: kit.inputs.load(placed[at], step.only_reads, given) for at in step.inputs}
        self._doing = ""
        pinned = sum(each.size for each in placed.values() if not (each.hot or each.is_absent))
        if is_last and pinned >= WORTH_FREEING and not kit.inputs.arena.is_referred_to:
            kit.inputs.arena.restore()
            kit.link.send(InputsCopied())
        kit.allowance.enter(Stage.RUNNING)
        kit.inputs.kept.doubt()
        with draws.Noting(given):
            result = step.run(self._carried, values)
        if given:
            self._given |= dict.fromkeys(given, step.name)
        return result

    def _lacks(self, position: int) -> bool:
        placed = self._placed[position]
        return placed.is_absent and not self._kit.inputs.kept.has(placed)

    def _stage(self, positions: list[int]) -> None:
        """Swaps the inputs in place for those of the next step."""
        inputs = self._kit.inputs
        if not (inputs.arena.is_spoilt or inputs.let_go()):
            with contextlib.suppress(Exception):
                self._carried = _private_copy(self._carried)
            if not inputs.let_go():
                inputs.arena.leave_to_task()
        granted = self._ask(NeedInputs(positions))
        self._placed = dict(zip(positions, granted.inputs, strict=True))

    def _describe(self, error: BaseException) -> Failure:
        text = describe_exception(error)
        refused = self._kit.allowance.was_refused and any(map(_is_refusal, exception_chain(error)))
        if self._doing and not refused:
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
        cause = Cause.MEMORY if refused else Cause.RAISED
        return Failure(cause, text, packed, self._name, traceback_text(error))

    def _store(self, result: Serialized) -> Stored:
        kit, size, meaning = self._kit, result.size, result.meaning
        if size <= INLINE_BYTES:
            return Stored(size, result.checksum(), meaning, result.tobytes())
        offset = self._order.output_offset
        if not kit.allowance.claim_output() or size > self._order.output_size:
            granted = self._ask(NeedOutput(size))
            if granted.to_disk:
                kit.spill_file.write(granted.offset, result)
                return Stored(size, result.checksum(), meaning, None)
            offset = granted.offset
        if size >= LEAST_HUGE:
            return Stored(size, fill(kit.arena, offset, result), meaning, None)
        checksum = result.checksum()
        write_to_arena(kit.arena, offset, result)
        return Stored(size, checksum, meaning, None)

    def _ask(self, need: NeedInputs | NeedOutput) -> Granted:
        self._kit.allowance.rest(task_has_ended=False)
        return self._kit.link.ask(need)


def _is_refusal(error: BaseException) -> bool:
    return isinstance(error, MemoryError) or getattr(error, "errno", None) == errno.ENOMEM


def _private_copy(value: Any) -> Any:
    return deserialize(memoryview(bytearray().join(serialize(value).parts)))


def _notes(error: BaseException) -> list[str]:
    return list(getattr(error, "__notes__", ()))
