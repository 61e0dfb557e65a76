# mypy: disable-error-code="empty-body"
"""The scheduler's records.

Tasks and results, of which there are millions, are in the native table. Their fields begin as zero,
False or None. The garbage collector skips them.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import Enum
from itertools import chain
from math import inf
from typing import Final

from msgspec import Struct

from slackwater.core.state.attempts import STOPPED, STOPPING
from slackwater.core.state.batch import Batch as Batch
from slackwater.core.state.keymap import ByKey, KeyMap
from slackwater.core.state.native import native, native_type
from slackwater.core.state.needs import Needs
from slackwater.core.state.slowness import Slowness as Slowness
from slackwater.core.state.users import User
from slackwater.core.state.worker_status import WorkerStatus
from slackwater.protocol.base import Failure
from slackwater.protocol.clients import Options, ToClient
from slackwater.protocol.kits import Imported, Imports
from slackwater.protocol.observing import Sighting
from slackwater.protocol.pauses import FULL_OF_TASKS, HUNG_DISK
from slackwater.protocol.views import GroupReport, JobError
from slackwater.protocol.workers import ToWorker

# A task's states, which `core.scheduler.tasks.transitions` explains. They are plain integers in
# this order because they are compared several times for each event.
IDLE: Final = 0
WAITING: Final = 1
MISSING: Final = 2
HELD_BACK: Final = 3
RESERVING: Final = 4
QUEUED: Final = 5
RUNNING: Final = 6
DONE: Final = 7
FAILED: Final = 8
FORGOTTEN: Final = 9
STATE_NAMES = (
    *("released", "waiting", "missing", "held back", "reserving", "queued", "running"),
    *("finished", "failed", "forgotten"),
)

UNKNOWN_SECONDS = 0.1  # assumed of a group until one of its tasks has finished


@native_type
class Result:
    """What a task makes. Tasks depend on results, clients hold them, and workers keep copies."""

    key: int
    task: Task
    group: Group
    uses: int  # tasks of the whole graph that take it, where the client knows
    literal: bool  # supplied by a client or saved, and kept in the state folder
    ready: bool  # it can be read: from its holders, from the scheduler, or by assembly
    size: int
    checksum: int  # outlives the bytes, so that a different recomputation is noticed
    data: bytes | None  # the bytes themselves, if they are tiny
    kept: bool  # those are journalled, and stay while it is released: see `Keeping`
    holders: dict[Worker, int] | None  # with the numbers of their copies; only to be read
    holder_count: int
    only_holder: Worker | None
    hot: bool
    refs: int  # who needs it: its holds unless it is cancelled, and its active dependents
    holds: int  # by sessions and names
    children: int  # dependents that still take it
    mentions: int  # results whose values have a future for it, and one more if it lingers
    reads: int  # users' tasks that ever have
    dependents: Sequence[Task] | None  # one with no deps has been forgotten, or saved
    waiters: Sequence[Task] | None  # waiting tasks that are checked once it is ready
    watchers: list[Callable[[Result], None]] | None
    watched: bool  # a client has asked to hear of its end
    asked: int  # since then, whether its program saw that: see `core.scheduler.tasks.unseen`
    awaits_save: bool  # so one of its holds is the scheduler's own
    stays: bool  # in the process that made it; the copy on record is only a stub
    delivered: int  # once a user has it, or something made from it: the write that says so
    cancelled: Failure | None

    def add_holder(self, worker: Worker, copy: int, /) -> bool:
        """False if it was one already, so that only its copy's number has changed."""

    def remove_holder(self, worker: Worker, /) -> int:
        """Returns the number of its copy."""

    def add_waiter(self, task: Task, /) -> None: ...

    def take_waiters(self) -> list[Task]: ...

    def take_dependents(self) -> list[Task]: ...

    @property
    def name(self) -> str:
        task = self.task
        return task.name if task.exchange is None else f"{task.name}[{self.key - task.key}]"

    @property
    def batch(self) -> Batch:
        return self.task.batch

    @property
    def error(self) -> Failure | None:
        """What a client that asks for it is told instead."""
        return self.cancelled or self.task.failure

    @property
    def is_shelved(self) -> bool:
        """Kept, but only in the journal, from which it is served as a literal is from its file."""
        return self.kept and self.data is None and not self.literal

    @property
    def is_at_scheduler(self) -> bool:
        return self.data is not None or self.literal or self.kept

    @property
    def waiter_count(self) -> int:
        return self.refs if self.cancelled else self.refs - self.holds

    def __repr__(self) -> str:
        return f"<Result {self.name if self.key else None}>"


@native_type
class Task:
    """A step of a graph. It has one result, unless it is an exchange."""

    key: int  # also that of its first result
    name: str
    group: Group
    batch: Batch
    deps: tuple[Result, ...]
    degree: int  # how many those are
    payload: bytes
    steps: int
    options: Options | None
    result: Result  # its first, or an empty one once it is forgotten
    exchange: Exchange | None
    state: int
    unchecked: int  # how many of its deps are not yet known to be ready
    worker: Worker | None  # where it is queued or running
    made: bool  # it has finished at some time
    has_effect: bool  # it has finished, and was declared or seen to write
    is_built_on: bool  # something that can't be undone has come from it: see `BuiltOn`
    failure: Failure | None
    sent_to: int | None  # the worker's process that this scheduler last had run it

    @property
    def results(self) -> Sequence[Result]:
        return (self.result,) if self.exchange is None else self.exchange.results

    @property
    def sections(self) -> Sequence[int]:
        return () if self.exchange is None else self.exchange.sections

    @property
    def active(self) -> bool:
        return IDLE < self.state < DONE

    @property
    def keeps_inputs(self) -> bool:
        return IDLE < self.state < DONE or (self.state == DONE and self.exchange is not None)

    @property
    def has_finished(self) -> bool:
        """At least once, though after a restart only its client may know it."""
        return self.made or self.key in self.group.job.finished_once

    @property
    def is_incidental(self) -> bool:
        return self.options is not None and self.options.incidental

    @property
    def is_once(self) -> bool:
        return self.options is not None and self.options.once

    @property
    def is_repeatable(self) -> bool:
        return self.options is not None and self.options.repeatable

    @property
    def is_writer(self) -> bool:
        """Whether it is declared to have an effect."""
        return (options := self.options) is not None and (options.writes or options.once)

    @property
    def is_actor(self) -> bool:
        """Whether it makes one."""
        return self.options is not None and self.options.alone

    @property
    def in_gang(self) -> bool:
        return self.options is not None and self.options.gang is not None

    @property
    def reserves(self) -> bool:
        """Whether it needs more of a worker than a slot, so that it can't be queued or stolen."""
        if (options := self.options) is not None and (options.gang or options.resources):
            return True
        return any(dep.stays for dep in self.deps)

    @property
    def needed(self) -> bool:
        if self.exchange is None:
            return self.result.refs > 0
        return self.exchange.has(_is_needed)

    @property
    def referenced(self) -> bool:
        """Whether its record must stay."""
        if self.exchange is None:
            return _is_referenced(self.result)
        return self.exchange.has(_is_referenced)

    def clear_deps(self) -> None: ...

    def clear_payload(self) -> None: ...

    def clear(self) -> None:
        """Lets go of its inputs, payload and results, which may then be freed."""

    def __repr__(self) -> str:
        return f"<Task {self.name} {STATE_NAMES[self.state]}>"


def _is_needed(result: Result) -> bool:
    return result.refs > 0


def _is_referenced(result: Result) -> bool:
    return bool(result.refs or result.holds or result.children or result.mentions)


@native
def make_task(
    key: int,
    name: str,
    group: Group,
    batch: Batch,
    deps: tuple[Result, ...],
    payload: bytes,
    options: Options | None,
    /,
) -> Task:
    """With its first result, but in no index or count."""


@native
def further_result(key: int, task: Task, /) -> Result: ...


@dataclass(slots=True, eq=False, repr=False)
class Exchange:
    """The results of a task that runs in no slot: the i-th is `sections[i]` of every input."""

    sections: list[int]
    results: list[Result]
    _found: dict[Callable[[Result], bool], int] = field(default_factory=dict)

    def has(self, test: Callable[[Result], bool]) -> bool:
        """Searches on from the last match, so asking as each result goes is not quadratic."""
        start = self._found.get(test, 0)
        for index in chain(range(start, len(self.results)), range(start)):
            if test(self.results[index]):
                self._found[test] = index
                return True
        return False


@dataclass(slots=True)
class Meaning:
    """Tells that results are equal although their bytes differ."""

    digest: int
    checksums: tuple[int, ...] = ()  # earlier ones, of equal results


@dataclass(slots=True, eq=False, repr=False)
class Group:
    """Similar tasks of one job, and what has been learnt of them."""

    job: Job
    session: Session
    report: GroupReport
    number: int = 0  # names it to workers; the same after any restart
    live: int = 0
    active: int = 0  # waiting, queued or running
    last_key: int = 0
    in_memory: int = 0
    spilled_bytes: int = 0  # of its results that are only on disk
    seconds: float = UNKNOWN_SECONDS  # of one task: a moving mean
    longest: float = 0.0
    size: int = 0  # of one result: a decaying maximum, and 0 until one has finished
    needs: Needs = field(default_factory=Needs)
    writes_inputs: bool = False
    unsaved_until: int = 0  # the last key of its marked tasks that are too large to save together
    long_running: dict[Worker, tuple[float, Sighting]] = field(default_factory=dict)  # as of when
    read_at: float = -inf  # when its client last let go of a result that no task takes,
    read_until: float = -inf  # and by when one that reads them in a loop would have again

    def learn(self, seconds: float, size: int) -> None:
        """From a finished task. What it knew until the first is an earlier job's, of its name."""
        if known := self.size if self.report.tasks else 0:
            self.seconds = 0.75 * self.seconds + 0.25 * seconds
            decayed = known - known // 8
            self.size = size if size > decayed else decayed
        else:
            self.seconds, self.size = seconds, size


@dataclass(slots=True, eq=False, repr=False)
class Job:
    id: str
    number: int
    name: str
    session: Session
    started: float
    declared: int  # steps, or 0 if open-ended
    received: int = 0
    finished: int = 0
    active: int = 0
    runnable: int = 0  # reserving, queued or running
    live: int = 0
    ended: float = 0.0
    is_redoing: bool = False  # it had ended, and only makes results again; that adds no time to it
    outcome: str = ""  # "failed" or "cancelled"
    failed: int = 0  # tasks
    error: JobError | None = None
    error_write: int = 0  # the number of the write that stores it, once there is one
    finished_in_write: int = 0  # by its latest record, which may be on its way to the disk
    finished_on_disk: int = 0
    was_retried: bool = False  # one of its failures has been taken back
    retried_error: JobError | None = None  # which stands again unless all its tasks finish
    in_memory: int = 0  # bytes of every copy of its results
    spilled_bytes: int = 0  # and of those that are only on disk
    distinct: int = 0  # of one copy of each
    peak: int = 0
    slowed_by: dict[str, str] = field(default_factory=dict)  # machines, with what was slow there
    recalled: dict[str, int] = field(default_factory=dict)  # as in Submit
    targets: Sequence[str] = ()  # likewise
    submitter: int = 0  # the key of the task that last added to it, if any did
    joined_at: int = 0  # the latest run's number, when the cache last gave out its unfinished work
    reports: set[int] = field(default_factory=set)  # the digest of each `Done.imported`
    unread: list[Imports] = field(default_factory=list)  # the first, until another comes
    # By name, each version in those, with the disk from which it was first heard of.
    imported: dict[str, list[tuple[int, Imported]]] = field(default_factory=dict)
    mixed: str = ""  # a file of which those have two versions
    groups: dict[str, Group] = field(default_factory=dict)
    parked: dict[object, dict[int, None]] = field(default_factory=dict)  # see `core.state.notes`
    awaiting_user: list[int] = field(default_factory=list)  # keys: see `Restored`
    to_resume: int = 0  # the key of a task that will wait so, once its inputs are ready
    much_read: dict[int, Result] = field(default_factory=dict)
    # The steps of tasks that count as finished, though they have no checksum on record, by key.
    finished_once: dict[int, int] = field(default_factory=dict)

    @property
    def held(self) -> int:
        return self.in_memory + self.spilled_bytes


@dataclass(slots=True, eq=False, repr=False)
class Session:
    """One client, for as long as its work is kept."""

    number: int
    user: str
    seq: int = 0
    connected: bool = False
    operator: bool = False  # it connected with the cluster's own token
    by_token: bool = False  # it, or the client whose task it is in, has its user's own token
    joined: float = 0.0
    heard_at: float = 0.0
    back_at: float = 0.0  # when it last connected, or broke a long silence
    absent: float = 0.0  # seconds since it was last connected
    outbox: list[ToClient] = field(default_factory=list)
    held: KeyMap[Result] = field(default_factory=KeyMap)
    wanted: KeyMap[Result] = field(default_factory=KeyMap)
    jobs: dict[int, Job] = field(default_factory=dict)
    latest_groups: dict[str, Group] = field(default_factory=dict)
    closing: set[int] = field(default_factory=set)  # jobs whose CloseJob it has yet to answer
    tasks: int = 0
    reset_at: int = 0  # its last key before its latest Reset, or that of a client above it
    parent: int = 0  # the session whose task it is in, once it has submitted something
    principal: User = field(default_factory=lambda: User(""))
    environment: str = ""  # of the workers that run its tasks: see `fleet.environments`

    @property
    def is_revoked(self) -> bool:
        return self.by_token and not self.principal.ticket


class Attempt(Struct, gc=False, eq=False):
    """One run of a task: see `core.state.attempts`."""

    number: int  # names it in messages, and is the same for any scheduler that adopts it
    stage: int
    task: Task | None  # None if it was forgotten before the run was heard of
    # Only a stray has the rest.
    result: Result | None = None  # which a forgotten task no longer has
    since: float = 0.0
    takes_slot: bool = False
    holds_up: Sequence[int] = ()  # the keys of other tasks that wait for its end

    @property
    def stopped(self) -> bool:
        return self.stage in (STOPPING, STOPPED)


class Wait(Enum):
    """Why a task starts nowhere, whatever its inputs: see `core.scheduler.tasks.waits`."""

    STRAY = "an earlier run of it may still be going"
    FOLLOWER = "a run that took its earlier result is being stopped"
    CHILDREN = "the tasks that its earlier run submitted are being stopped"
    LEASE = "a worker that has not been back since the restart may be running it"
    NEEDLESS = "only results whose originals are back need it"
    REST = "it has just lost one of many inputs or an unsaved result, or a block is on its way"
    USER = "it may have run since the backup that was restored, and its user is not back"
    JOURNAL = "one of its inputs, which can't be made again, is not yet on disk"
    UNDOING = "its inputs are about to be undone"


@dataclass(slots=True, eq=False, repr=False)
class Worker(WorkerStatus):
    """One incarnation of a worker: a reconnection makes a new record."""

    outbox: list[ToWorker] = field(default_factory=list)
    struck: list[tuple[int, int]] = field(default_factory=list)  # not yet sent
    held: ByKey[Result] = field(default_factory=ByKey)  # its copies, oldest first
    on_disk: set[int] = field(default_factory=set)
    assigned: ByKey[Task] = field(default_factory=ByKey)  # its window: running or queued there
    seceded: dict[int, Task] = field(default_factory=dict)  # running there, and taking none
    runs: ByKey[Attempt] = field(default_factory=ByKey)  # of both kinds
    strays: dict[int, Attempt] = field(default_factory=dict)
    incoming: dict[int, Worker | None] = field(default_factory=dict)  # the sender, once chosen
    asked: dict[int, int] = field(default_factory=dict)  # sizes of Acquires not yet answered
    dropped: dict[int, None] = field(default_factory=dict)  # its latest drops

    def task(self, key: int) -> Task | None:
        return self.assigned.get(key) or self.seceded.get(key)

    def attempt(self, key: int) -> Attempt | None:
        return self.runs.get(key) or self.strays.get(key)

    def has_on_slow_disk(self, result: Result) -> bool:
        return self.slow is not None and self.slow.disk > 1 and result.key in self.on_disk

    @property
    def has_tasks(self) -> bool:
        return bool(self.assigned or self.seceded or self.strays)

    @property
    def worth_waiting_for(self) -> bool:
        """Open, or paused only until its disk catches up."""
        is_barred = self.retiring or self.shunned or self.is_taken_by_strays
        is_stuck = self.health.out_of_room or self.health.paused == HUNG_DISK
        if self.seceded and not self.assigned:  # what fills it may be waiting for this very task
            is_stuck |= self.health.paused == FULL_OF_TASKS
        return self.alive and not (is_barred or is_stuck)

    @property
    def keeps_backlog(self) -> bool:
        """Whether tasks that could run elsewhere wait for it, for the sake of their inputs."""
        is_far_behind = self.health.stalled and self.slow is not None and self.slow.disk > 1
        return self.worth_waiting_for and not is_far_behind
