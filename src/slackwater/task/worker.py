"""What user code in a task process can know of its worker, and can ask of it."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, Protocol

import xxhash

from slackwater import program
from slackwater.protocol.base import ScriptEnded, as_checksum
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.memory import Detour
from slackwater.protocol.slots import Access, Identity, MayGoOn, NeedAccess, NeedDisk, Secede
from slackwater.system.portable import after_fork
from slackwater.unsupported import WORKER_ATTRIBUTES, refusal

if TYPE_CHECKING:
    from slackwater.task.link import Link


class Worker:
    """Has the descriptive attributes of Dask's worker. Set-up may add attributes of its own."""

    def __init__(self) -> None:
        self.plugins: dict[str, Any] = {}
        self.describe(Identity())

    @property
    def local_directory(self) -> str:
        """All of a worker's processes share it."""
        return str(folder.path)

    def describe(self, identity: Identity) -> None:
        self.name = self.id = identity.name
        self.address = self.worker_address = f"tcp://{identity.address}"
        self.nthreads = identity.slots
        self.memory_limit = identity.memory_limit
        self.ip = identity.address.rpartition(":")[0].strip("[]")
        self.state = SimpleNamespace(nthreads=identity.slots)
        self.memory_manager = SimpleNamespace(memory_limit=identity.memory_limit)

    def get_current_task(self) -> str:
        """The running task's key, as text."""
        if task is None:
            raise ValueError("no task is running")
        return it.step if (it := guest.get()) else program.latest_step

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            if name in WORKER_ATTRIBUTES:
                raise AttributeError(refusal(name, WORKER_ATTRIBUTES, "Worker."))
            return object.__getattribute__(self, name)

    def __repr__(self) -> str:
        return f"<Worker {self.address!r}, name: {self.name}>"


class _OwnName(str):
    """A process's in any text that it is put in, and its worker's in a comparison or a look-up."""

    def __eq__(self, other: object) -> bool:
        return other in (self.rpartition("-")[0], str(self))

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self.rpartition("-")[0])

    def __int__(self) -> int:
        return int(self.rpartition("-")[0])

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return str, (str(self),)


class ProcessWorker(Worker):
    """What a plugin is given in a task process: the worker, with a name and a folder of its own.

    So teardowns that keep apart on the workers of one machine keep apart here too.
    """

    __slots__ = ("_given", "_suffix")

    def __init__(self, worker: Worker, given: set[str]) -> None:
        """Its folder has links to the uploaded files, and to those `given` in the worker's."""
        self.__dict__ = worker.__dict__
        self._given, self._suffix = given, f"-{os.urandom(4).hex()}"

    def __getattribute__(self, name: str) -> Any:
        value = super().__getattribute__(name)
        return _OwnName(value + self._suffix) if name in _IDENTIFYING else value

    @property
    def local_directory(self) -> str:
        os.makedirs(own := str(folder.path) + self._suffix, exist_ok=True)
        for each in os.scandir(folder.path):
            if each.name in self._given or each.is_symlink():
                with contextlib.suppress(FileExistsError):
                    os.symlink(each.path, os.path.join(own, each.name))
        return own


class WorkerPlugin:
    """Set-up for every worker, present and future. Both methods are optional, and may be async."""

    name: str | None = None
    idempotent = False  # registering it again under its name then does nothing
    # "worker": tasks only read it. "process": each task process may run both methods. With neither,
    # a teardown, a thread or a connection has each worker run one task at a time.
    scope: str | None = None

    def setup(self, worker: Any) -> Any:
        """Runs before the worker's next task. Every task sees what it did."""

    def teardown(self, worker: Any) -> Any:
        """Runs as a plugin or a process ends. Unless `scope` is "worker", it sees tasks' rows."""


class Task:
    """The running task. Any of its threads may call these."""

    def __init__(self, link: Link, sets_up: bool) -> None:
        self.sets_up = sets_up  # it has no slot to give up
        self.key = link.task or 0
        self.taken: set[int] = set()  # its inputs that stay in this process, once they are loaded
        self.has_elders = False  # see Execute
        self.is_tied = False  # it runs in the one process that a tied plugin gives all tasks
        self.at_access: Callable[[], object] | None = None  # from when it may have children
        self.access: Access | None = None
        self.at_end: list[Callable[[], object]] = []
        self.let_go: Callable[[], object] | None = None  # of its inputs, once it has loaded all
        self.at_result: list[Callable[[int], Any]] = []  # one for each future that it has pickled
        self.is_unique = False  # see Done.is_unique
        self.cut: Detour | None = None
        self.disk = 0  # the bytes that its worker has lent it, for files of its own
        self.may_repeat_draws = False  # of another task that was given the same generator
        self.has_seceded = False  # by `secede`, and not only for one wait
        self.is_in_last_step = False
        self.is_ending = False  # so `at_end` may have been called already
        self._link = link
        self._intents: dict[str, int] = {}  # how many, by target: a chain may write one twice
        self._seceded = self._blocked = 0  # threads

    def ask_for_access(self) -> Access:
        with self._link.lock:
            if task is not self:
                return access_between_tasks()
            if self.access is None:
                answer = self._link.exchange(NeedAccess())
                assert isinstance(answer, Access)
                self.access = answer
                if self.at_access:
                    self.at_access()
            return self.access

    def borrow_disk(self, size: int) -> None:
        """In all. A task that can't have it is ended."""
        with self._link.lock:
            if task is self:
                self._link.exchange(NeedDisk(size))
                self.disk = size

    def declare_intent(self, target: str, digest: int) -> bool:
        """False if an earlier run declared another. See `protocol.intents`."""
        with self._link.lock:
            self._intents[target] = turn = self._intents.get(target, 0) + 1
            name = as_checksum(xxhash.xxh3_64_intdigest(os.fsencode(target), turn))
            answer = self._link.exchange(Intent(self.key, name, digest))
        assert isinstance(answer, IntentRecorded)
        return answer.is_first

    def name_targets(
        self, targets: list[str], since: float, announced: list[str]
    ) -> IntentRecorded:
        """Of a write that is to run in this process. With none, its writes have ended."""
        with self._link.lock:
            intent = Intent(self.key, 0, 0, targets, since, announced, has_ended=not targets)
            answer = self._link.exchange(intent) if task is self else IntentRecorded(intent)
        assert isinstance(answer, IntentRecorded)
        return answer

    def leave_with_worker(self, ended: ScriptEnded) -> None:
        self._link.send(ended)

    def count_waiters(self, seceded: int, blocked: int = 0) -> None:
        with self._link.lock:
            before = self._seceded > 0, self._blocked > 0
            self._seceded, self._blocked = self._seceded + seceded, self._blocked + blocked
            waits, is_blocked = self._seceded > 0, self._blocked > 0
            if before != (waits, is_blocked) and task is self and not self.sets_up:
                modules = [name for name in _WORTH_SHARING if name in sys.modules]
                self._link.send(Secede(waits, modules, is_blocked))

    def end(self) -> None:
        self.is_ending = True
        while task is self and self.at_end:
            with contextlib.suppress(Exception):  # its client has lost the scheduler
                self.at_end.pop()()
        with self._link.lock:
            _forget_task()


class Guest(Protocol):
    """Stands for the task in a thread that runs another's steps: see `guests`."""

    key: int
    depth: int
    step: str
    has_seceded: bool

    def count_waiters(self, seceded: int, blocked: int = 0) -> None: ...

    def declare_intent(self, target: str, digest: int) -> bool: ...


class seceded(contextlib.AbstractContextManager[None]):
    """Gives the task's slot to others within the block. Outside a task it does nothing."""

    __slots__ = ("_task",)

    def __init__(self, needed: bool = True) -> None:
        self._task = guest.get() or task if needed else None

    def __enter__(self) -> None:
        if self._task is not None:
            self._task.count_waiters(1)

    def __exit__(self, *_: object) -> None:
        if self._task is not None:
            self._task.count_waiters(-1)


@contextlib.contextmanager
def blocked() -> Iterator[None]:
    """Within the block a task keeps its slot, but waits for another, which may need its memory."""
    with contextlib.ExitStack() as stack:
        if waiter := guest.get() or task:
            waiter.count_waiters(0, 1)
            stack.callback(waiter.count_waiters, 0, -1)
        yield


_IDENTIFYING = "name", "id", "address", "worker_address"
_WORTH_SHARING = ("slackwater.client", "distributed")  # every task that waits imports these
folder = SimpleNamespace(path="")  # the local directory
current: Worker | None = None  # set only in task processes
task: Task | None = None
guest: ContextVar[Guest | None] = ContextVar("guest", default=None)  # that this thread runs
has_actor = False  # this process is an actor's, so nothing is tidied between its tasks
actors_access: Access | None = None  # of the task that made it
renew_client: Callable[[], object] | None = None  # once a task here has had a default client


@contextlib.contextmanager
def acting_as(worker: Worker) -> Iterator[None]:
    """Within the block, `get_worker` gives this one."""
    global current
    before, current = current, worker
    try:
        yield
    finally:
        current = before


def access_between_tasks() -> Access:
    """Only an actor's threads have any."""
    if actors_access is None:
        raise ValueError("the task that started this thread has ended")
    return actors_access


def end_if_stopped() -> None:
    """Comes before a cancellation is raised, which would unwind a run that was cancelled too."""
    if (running := task) is not None:
        with running._link.lock:
            if task is running:
                running._link.exchange(MayGoOn())


def secede() -> None:
    """Lets another task have this one's slot, until `rejoin`. Its memory still counts."""
    if (waiter := guest.get() or task) is None:
        raise ValueError("secede can only be called in a task")
    if not waiter.has_seceded:
        waiter.has_seceded = True
        waiter.count_waiters(1)


def rejoin() -> None:
    """Takes a slot again at once. The worker starts no task while it has too many running."""
    if (waiter := guest.get() or task) and waiter.has_seceded:
        waiter.has_seceded = False
        waiter.count_waiters(-1)


def get_worker() -> Worker:
    """The worker that runs this task. Raises ValueError anywhere else, as Dask's does."""
    if current is None:
        raise ValueError("No worker found")
    return current


def memory_limit() -> float:
    """The cap of the worker that runs this task. There is none anywhere else."""
    return (current and current.memory_limit) or float("inf")


def let_go_of_inputs() -> None:
    """Frees the stored inputs now, if nothing refers to them and no later step needs them."""
    if task is not None and task.let_go is not None and not guest.get():
        task.let_go()


def note_cut(batches: int, disk_bytes: int, seconds: float) -> None:
    """For the report: the running task has worked in batches, as it would not have fitted whole."""
    if task is not None:
        old = task.cut or Detour()
        task.cut = Detour(old.written + disk_bytes, old.seconds + seconds, old.batches + batches)


def _forget_task() -> None:
    global task
    task = None


after_fork(_forget_task)  # a task's child process has no link
