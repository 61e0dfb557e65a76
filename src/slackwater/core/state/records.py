"""The scheduler's records. Tasks are untracked structs, so the garbage collector skips them."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Final, Protocol

from msgspec import Struct

from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.users import User
from slackwater.protocol.base import Failure
from slackwater.protocol.clients import Options, ToClient
from slackwater.protocol.views import GroupReport
from slackwater.protocol.workers import Health, ToWorker

# A task's states. Plain integers, because they are compared several times for each event.
IDLE: Final = 0  # not needed now; kept so that its descendants can be recomputed
WAITING: Final = 1
QUEUED: Final = 2
RUNNING: Final = 3  # sent to a worker
DONE: Final = 4
FAILED: Final = 5
FORGOTTEN: Final = 6
STATE_NAMES = ("released", "waiting", "queued", "running", "finished", "failed", "forgotten")

UNKNOWN_SECONDS = 0.1  # assumed of a group until one of its tasks has finished


class Watcher(Protocol):
    def ended(self, task: Task) -> None: ...


class Task(Struct, gc=False, eq=False):
    key: int
    name: str
    group: Group
    batch: Batch
    deps: tuple[Task, ...]
    payload: bytes
    uses: int
    steps: int
    options: Options | None
    literal: bool = False
    state: int = IDLE
    refs: int = 0  # holds, and dependents that are waiting, queued or running
    holds: int = 0  # by sessions and names
    children: int = 0  # dependents that are not forgotten
    dependents: list[Task] | None = None
    waiters: list[Task] | None = None  # a waiting task is listed under one unfinished input
    unchecked: int = 0  # how many of its deps are not yet known to be finished
    watchers: list[Watcher] | None = None
    worker: Worker | None = None  # where it is queued or running
    size: int = 0
    checksum: int = 0  # outlives the result, so that a different recomputation is noticed
    data: bytes | None = None
    holders: dict[Worker, int] | None = None  # copy numbers
    hot: bool = False
    divided: bool = False  # its dependents only cut pieces out of it, so it is not worth copying
    delivered: bool = False  # a user has seen it, or something made from it
    failure: Failure | None = None

    @property
    def waiter_count(self) -> int:
        return self.refs - self.holds

    @property
    def active(self) -> bool:
        """Needed and not yet ended, so it keeps its inputs."""
        return WAITING <= self.state <= RUNNING

    @property
    def ready(self) -> bool:
        return self.state == DONE

    @property
    def task(self) -> Task:
        return self

    @property
    def result(self) -> Result:
        return self

    @property
    def results(self) -> tuple[Result, ...]:
        return (self,)

    def __repr__(self) -> str:
        return f"<Task {self.name} {STATE_NAMES[self.state]}>"


Result = Task

# A Struct's own setter is there for the collector's sake, and makes each store three times slower.
for _method in ("__setattr__", "__delattr__"):
    setattr(Task, _method, getattr(object, _method))


@dataclass(slots=True, eq=False)
class Batch:
    """One Submit. Its rows leave the journal when its last task is forgotten."""

    key: int
    live: int = 0
    files: int = 0  # the version of the uploaded files that its tasks run with
    keys: Sequence[int] = ()  # of its tasks
    facts: list[tuple[int, int, int | Failure]] = field(default_factory=list)  # not yet written


@dataclass(slots=True, eq=False, repr=False)
class Group:
    """Similar tasks of one job, and what has been learnt of them."""

    job: Job
    session: Session
    report: GroupReport
    live: int = 0
    active: int = 0  # waiting, queued or running
    last_key: int = 0
    in_memory: int = 0
    seconds: float = UNKNOWN_SECONDS
    depth: int = 2  # how many a slot is sent ahead
    size: int = 0
    scratch: int = 0
    writes_inputs: bool = False

    def learn(self, seconds: float, size: int) -> None:
        if self.size:
            seconds = 0.75 * self.seconds + 0.25 * seconds
        self.seconds = seconds
        if size != self.size:
            self.size = max(size, self.size - (self.size >> 3))
        self.depth = 2 + int(0.06 / seconds) if seconds > 0.004 else 16
        if self.scratch:
            self.scratch -= self.scratch >> 8  # one giant must not slow its siblings for ever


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
    live: int = 0
    ended: float = 0.0
    outcome: str = ""  # "failed" or "cancelled"
    held: int = 0  # bytes of every copy of its results
    in_memory: int = 0
    peak: int = 0
    groups: dict[str, Group] = field(default_factory=dict)


@dataclass(slots=True, eq=False, repr=False)
class Lane:
    """Ready tasks that belong on no worker in particular and take the same hot inputs."""

    hot: tuple[Task, ...]
    orders: list[int] = field(default_factory=list)  # a heap
    added: int = 0


@dataclass(slots=True, eq=False, repr=False)
class Session:
    """One client. Slots are shared among sessions."""

    number: int
    user: str
    seq: int = 0
    connected: bool = False
    joined: float = 0.0
    absent: float = 0.0  # seconds since it was last connected
    outbox: list[ToClient] = field(default_factory=list)
    held: KeyMap[Task] = field(default_factory=KeyMap)
    wanted: KeyMap[Task] = field(default_factory=KeyMap)
    jobs: dict[int, Job] = field(default_factory=dict)
    latest_groups: dict[str, Group] = field(default_factory=dict)
    lanes: dict[tuple[Task, ...], Lane] = field(default_factory=dict)
    running: int = 0
    tasks: int = 0
    prioritised: bool = False
    principal: User = field(default_factory=lambda: User(""))


@dataclass(slots=True, eq=False, repr=False)
class Worker:
    """One incarnation of a worker: a reconnection makes a new record."""

    name: str
    address: str
    host: str
    process: int
    slots: int
    memory_limit: int
    versions: dict[str, str]
    health: Health
    heard: float = 0.0  # on the clock of time spent listening
    alive: bool = True
    open: bool = True  # alive, and not paused, retiring or shunned
    retiring: bool = False
    shunned: bool = False  # its data links fail, so it is given no work for a while
    times_shunned: int = 0
    unreachable: bool = False  # the scheduler has lately failed to read from it
    outbox: list[ToWorker] = field(default_factory=list)
    struck: list[tuple[int, int]] = field(default_factory=list)  # not yet sent
    held: dict[int, Task] = field(default_factory=dict)  # oldest first
    on_disk: set[int] = field(default_factory=set)
    in_memory: int = 0
    assigned: dict[int, Task] = field(default_factory=dict)
    backlog: dict[Session, list[int]] = field(default_factory=dict)  # heaps of orders
    due: float = 0.0  # when a slot is expected to come free
    incoming: dict[int, Worker | None] = field(default_factory=dict)  # the sender, once chosen
    asked: dict[int, int] = field(default_factory=dict)  # sizes of Acquires not yet answered
    asked_bytes: int = 0
    declined_at: float = float("-inf")
    sending: int = 0
    dropped: dict[int, None] = field(default_factory=dict)  # its latest drops

    @property
    def load(self) -> float:
        """The share of its room for results that is taken or promised."""
        return (self.in_memory + self.asked_bytes) / (self.health.room or self.memory_limit)

    @property
    def worth_waiting_for(self) -> bool:
        """Open, or paused only until its disk catches up."""
        return self.alive and not (self.retiring or self.shunned or self.health.out_of_room)

    @property
    def queued(self) -> int:
        return len(self.assigned) + sum(map(len, self.backlog.values()))
