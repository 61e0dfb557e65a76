"""The record of one process, and the states that it goes through."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import StrEnum

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.files import Code, Outfit
from slackwater.core.worker.processes.accounts import Account
from slackwater.core.worker.records import Task
from slackwater.protocol.base import Failure, session_of
from slackwater.protocol.scripts import DRIVER_DEPTH
from slackwater.protocol.slots import ONE_SLOT, Context, NeedInputs, NeedOutput
from slackwater.protocol.tasks import Input, Run

GROWING_SECONDS = 0.5  # the least for which a task that has grown is expected to go on


class State(StrEnum):
    STARTING = "starting"
    IDLE = "idle"
    RUNNING = "running"  # a task
    BUSY = "busy"  # with an order that ends in Idle
    ENDING = "ending"  # killed, but it may still touch its inputs and its output
    GONE = "gone"  # but charged, for as long as forks share its pages


ALLOWED = {
    State.STARTING: (State.IDLE, State.ENDING),
    State.IDLE: (State.RUNNING, State.BUSY, State.ENDING),
    State.RUNNING: (State.IDLE, State.BUSY, State.ENDING),
    State.BUSY: (State.IDLE, State.ENDING),
    State.ENDING: (State.GONE,),
    State.GONE: (),
}


@dataclass(slots=True, eq=False)
class Process(Account):
    index: int  # no other process of this worker's has had it
    origin: Process | None  # from which it was forked
    fresh_size: int  # what it held when it had just started
    inherited: int = 0  # the most of its origin's own memory that it shares
    state: State = State.STARTING
    was_up: bool = False
    shrunk: bool = True  # it has run nothing since it started or last shrank
    context: Context | None = None  # the latest that it was given
    packages: Code = ()  # that its actor was made with
    # What decides which tasks it suits.
    line: int = 0  # the number of the line that it descends from, or has come to serve
    epoch: int = 0  # the latest of the worker's set-ups that it has inherited
    outfit: Outfit | None = None  # that of its tasks
    holder: Holder | None = None  # its origin, if that is one
    values: set[Value] = field(default_factory=set)  # that it has loaded for itself
    users: set[int] = field(default_factory=set)  # for whom it has values or caches
    kept: list[Copy] = field(default_factory=list)  # stubs of results that can't be pickled
    keeps_for: int | None = None  # the user whose task made the first of those
    is_used: bool = False  # a task has ended in it
    has_copied: bool = False  # a task in it has used its holder's values
    is_spent: bool = False  # it takes only the tasks that can run nowhere else
    is_home: bool = False  # a base that has a tied plugin, or has run tasks since its last set-up
    owes: list[str] = field(default_factory=list)  # the plugins that it has yet to tear down
    imported: set[str] = field(default_factory=set)  # of LIBRARIES, for itself
    repeated_size: int = 0  # of the set-up that it has repeated for itself
    claim: Task | None = None  # which waits for it to be idle
    # Its task.
    task: Task | None = None
    ousted: Task | None = None  # when this was ended for memory, or as that was unwanted
    suit: int = 0  # of the offers that it may go on to
    card: int = 0  # unless the task was dealt
    started: float = 0.0
    pinned: list[Copy] = field(default_factory=list)
    output: Copy | None = None  # space set aside for the result
    raising: Failure | None = None  # the short form of an exception that waits for room
    need: NeedInputs | NeedOutput | None = None
    taken: list[Value] = field(default_factory=list)  # the inputs that are kept loaded
    offered: list[Value] = field(default_factory=list)  # others wait until it says Loaded
    is_blocked: bool = False  # it keeps its slot, but waits for a lock or the like
    has_lent: bool = False  # its slot, while it waits for storage
    has_seceded: bool = False  # it has given up its slot, for now

    @property
    def is_idle(self) -> bool:
        return self.state is State.IDLE

    @property
    def is_ending(self) -> bool:
        """It may still speak or die, since it is killed only at the worker's next step."""
        return self.state is State.ENDING

    @property
    def is_irreplaceable(self) -> bool:
        return bool(self.kept) or self.is_home

    @property
    def devices(self) -> tuple[int, ...]:
        return self.outfit[4][1] if self.outfit else ()

    @property
    def is_equipped(self) -> bool:
        """With several threads, or with devices."""
        return self.outfit is not None and self.outfit[4] != ONE_SLOT

    @property
    def has_served(self) -> bool:
        """Whether tasks, and not only set-up, may have left something in it."""
        return self.outfit is not None and (self.is_used or self.task is not None)

    @property
    def runs_script(self) -> bool:
        return self.task is not None and self.task.run.depth == DRIVER_DEPTH

    @property
    def growth(self) -> int:
        return self.held - self.fresh_size - self.repeated_size

    @property
    def is_sound(self) -> bool:
        """Whether it may serve further tasks on its values."""
        return not (self.is_spent or (self.holder and self.holder.is_retired))

    @property
    def next_inputs(self) -> list[Input]:
        """Those that its task has asked for, for its next step."""
        if self.task is None or not isinstance(self.need, NeedInputs):
            return []
        return [self.task.run.inputs[position] for position in self.need.positions]

    def move(self, state: State) -> None:
        assert state in ALLOWED[self.state], (self.state, state)
        self.state = state

    def is_growing(self, now: float) -> bool:
        """Whether its task has lately taken more than was expected of it."""
        lately = now - self.grew_at < max(self.grew_at - self.started, GROWING_SECONDS)
        return lately and self.started < self.grew_at

    def lineage(self) -> list[Process]:
        """It and all whose pages it shares."""
        line = [self]
        while origin := line[-1].origin:
            line.append(origin)
        return line

    def is_open_to(self, run: Run) -> bool:
        """A task can end its process, so it stays away from the results that others keep there."""
        return not self.kept or session_of(self.kept[0].key) == session_of(run.key)

    def lacks(self, values: list[Value]) -> set[Value]:
        return set(values).difference(self.values, self.holder.values if self.holder else ())


@dataclass(slots=True, eq=False)
class Holder:
    """An image with values loaded."""

    process: Process
    values: set[Value]  # with those that it has inherited
    used_at: float
    first_copied: int = 0  # of a new fork, by one task
    copied: int = 0  # that a fork may have when its next task ends
    is_tried: bool = False  # until a task has ended in a fork, that is a guess
    is_retired: bool = False  # it ends with its last fork

    @property
    def size(self) -> int:
        return total_size(self.values)


@dataclass(slots=True, eq=False)
class Value:
    """What the worker has learnt of a large input."""

    key: int
    stored_size: int
    size: int = 0  # when loaded
    uses: int = 0
    loads: int = 0
    is_reused: bool = False
    is_cheap: bool = False  # to load, as arrays are, so it is not kept
    is_one_of_many: bool = False  # as in Input
    is_apart: bool = False  # each process keeps its own
    is_partition: bool = False  # see partitions.py
    changes: int = 0  # forks that have ended because their tasks changed it
    renewals: int = 0  # of its holder, for that reason
    imports: tuple[str, ...] = ()  # as in Placed
    needs_new_process: bool = False  # to load it, since it is known to be worth a holder

    @property
    def likely_size(self) -> int:
        return self.size or 4 * self.stored_size


def total_size(values: Iterable[Value]) -> int:
    return sum(each.size for each in values)


def pinned_bytes(processes: Iterable[Process]) -> int:
    """Of the inputs that their tasks are using, each counted once."""
    return sum({copy.key: copy.size for each in processes for copy in each.pinned}.values())
