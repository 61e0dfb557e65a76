"""What simulated tasks do, and the record of what each result was really made from."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from msgspec import Struct

from simulator.clock import Violation
from simulator.outside import Deed
from slackwater.config.limits import INLINE_BYTES
from slackwater.protocol.base import Cause, as_checksum, basis_of
from slackwater.protocol.clients import Options

LEAST_SIZE = 16  # of a result: its checksum and its key


class Habits(Struct, frozen=True, gc=False):
    """How a task behaves, apart from its time and the size of its result."""

    scratch: int = 0  # memory that it needs besides its inputs and result
    steps: int = 1  # fused; its inputs are dealt out among them
    payload: int = 0  # bytes of its description
    leak: int = 0  # left behind in its process
    greedy: bool = False  # it touches all that it is allowed
    writes_inputs: bool = False
    taints: bool = False  # it keeps a reference to a shared input
    forks: bool = False
    native: bool = False  # it ends its process when an allocation fails
    unstable: bool = False  # every run gives a different result
    constant: bool = False  # it returns the same whatever its inputs, as most writers do
    marked: bool = False  # it is seen to have an effect, though it has no deed
    commands: bool = False  # it sends on a socket that no hook reads, which marks no task
    raises: int = 0  # in this many of its first runs
    crashes: int = 0  # likewise
    sections: int = 1  # that its result is divided into, as a block of an exchange
    banded: bool = False  # as a block, it has bytes in only half of its sections
    stays: bool = False  # its value lives on in its process, and its result is only a stub
    reads: bool = False  # each step first waits for storage, and may lend its slot meanwhile


class Task(Struct, gc=False, eq=False):
    key: int
    group: str
    deps: tuple[Task, ...]
    size: int
    seconds: float
    habits: Habits
    options: Options | None
    literal: bool
    expected: int = 0  # a single machine's result, or 0 if that differs from run to run
    excuses: int = 0  # a bit for each Cause with which it may fail in its own right
    last_began: object = None  # in this task process
    worker: str = ""  # on which that is
    deed: Deed | None = None
    first_draw: int | None = None  # of the runs that have returned
    has_differed: bool = False  # a later one had another
    has_overreached: bool = False  # a second run was killed before it removed a file
    was_fenced: bool = False  # its latest run
    runs: int = 0
    finishes: int = 0
    sections: Sequence[int] = ()  # if it is an exchange
    parts: Sequence[Task] = ()  # then its results, itself first

    def excuse(self, cause: Cause) -> None:
        self.excuses |= 1 << cause

    @property
    def is_once(self) -> bool:
        return self.options is not None and self.options.once

    @property
    def is_repeatable(self) -> bool:
        return self.options is not None and self.options.repeatable

    def returned(self, draw: int) -> None:
        if self.first_draw is None:
            self.first_draw = draw
        self.has_differed |= self.habits.unstable and draw != self.first_draw

    def positions(self, step: int) -> range:
        return range(step, len(self.deps), self.habits.steps)

    def __repr__(self) -> str:
        return f"{self.group}-{self.key & 0xFFFFFFFF} (key {self.key})"


def tiny_bytes(task: Task, checksum: int) -> bytes | None:
    """The stand-in for a result that travels inside messages."""
    if task.size > INLINE_BYTES:
        return None
    return (checksum.to_bytes(8) + task.key.to_bytes(8)).ljust(task.size)


def checksum_of(data: bytes) -> int:
    return int.from_bytes(data[:8])


def key_of(data: bytes) -> int:
    return int.from_bytes(data[8:LEAST_SIZE])


def _gathered(basis: int, index: int) -> int:
    return basis_of([basis, index]) or 1


def _checksum(task: Task, inputs: Sequence[int], draw: int) -> int:
    return as_checksum(hash((task.key, draw, *(() if task.habits.constant else inputs))))


class Work:
    def __init__(self) -> None:
        self.tasks: dict[int, Task] = {}
        self.finishes = 0
        self._made_from: dict[int, Sequence[int]] = {}  # for results that can differ

    def add(self, task: Task) -> Task:
        inputs = [dep.expected for dep in task.deps]
        if task.habits.constant or not (task.habits.unstable or 0 in inputs):
            task.expected = _checksum(task, inputs, 0)
        if task.habits.raises > (task.options.retries if task.options else 0):
            task.excuse(Cause.RAISED)
        self.tasks[task.key] = task
        return task

    def add_exchange(self, parts: list[Task], sections: list[int]) -> None:
        """Makes these tasks, which have the same inputs, the results of one exchange."""
        parts[0].parts, parts[0].sections = parts, sections
        inputs = [dep.expected for dep in parts[0].deps]
        basis, is_stable = basis_of(inputs), 0 not in inputs
        for index, part in enumerate(parts):
            part.expected = _gathered(basis, index) if is_stable else 0
            self.tasks[part.key] = part

    def gather(self, key: int, checksum: int, exchange: int, blocks: dict[int, int]) -> None:
        """A worker is to make up a result of an exchange from blocks with these checksums."""
        inputs = [blocks[dep.key] for dep in self.tasks[key].deps]
        if checksum != _gathered(basis_of(inputs), key - exchange):
            raise Violation(f"promise 2: {self.tasks[key]} is gathered from other blocks")
        if not self.tasks[key].expected:
            self._made_from[checksum] = inputs

    def compute(self, task: Task, inputs: Sequence[int], draw: int) -> int:
        """The checksum of a run's result, given those of the bytes that it really read."""
        checksum = _checksum(task, inputs, draw)
        if not task.expected:
            self._made_from[checksum] = inputs
        return checksum

    def check_answer(self, task: Task, checksum: int, seen: dict[int, int]) -> None:
        """Promise 2: all that a user has `seen` could have come from one run on one machine."""
        stack = [(task, checksum)]
        while stack:
            each, value = stack.pop()
            if each.expected:
                if value != each.expected:
                    raise Violation(f"promise 2: {each} has the wrong value in an answer")
            elif each.key not in seen:
                seen[each.key] = value
                stack.extend(zip(each.deps, self._made_from[value], strict=True))
            elif seen[each.key] != value:
                raise Violation(f"promise 2: delivering {task} mixed two generations of {each}")

    @staticmethod
    def may_fail(tasks: Iterable[Task], cause: Cause) -> bool:
        stack = list(tasks)
        reached = set(stack)
        while stack:
            task = stack.pop()
            if task.excuses >> cause & 1:
                return True
            stack += [dep for dep in task.deps if dep not in reached]
            reached.update(task.deps)
        return False
