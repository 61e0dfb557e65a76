"""The state that every part of the scheduler shares, and the record of who holds what."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable
from heapq import nlargest
from itertools import islice

from slackwater.config.settings import SchedulerSettings
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import Job, Result, Session, Task, Worker
from slackwater.core.state.users import Users
from slackwater.protocol.clients import ToClient
from slackwater.protocol.views import Totals
from slackwater.protocol.workers import ToWorker

REMEMBERED_DECISIONS = 20_000
TRACKED_LARGEST = 64
SAMPLED_HOT = 500
ASSUMED_NETWORK_RATE = 250e6


class Cluster:
    def __init__(self, settings: SchedulerSettings, now: float) -> None:
        self.settings = settings
        self.now = self.started = now
        self.recovering = False
        self.tasks: KeyMap[Task] = KeyMap()
        self.workers: dict[str, Worker] = {}  # by name
        self.addresses: dict[str, Worker] = {}
        self.hosts: Counter[str] = Counter()
        self.retiring: dict[Worker, None] = {}
        self.slots = 0
        self.in_memory = 0  # bytes of results, on all workers
        self.room = 0  # for them, as of the last policy cycle; 0 with policies off
        self.sessions: dict[int, Session] = {}
        self.users = Users()
        self.jobs: dict[str, Job] = {}
        self.hot: dict[int, Task] = {}
        self.largest: dict[int, Task] = {}
        self.requested_copies: dict[int, int] = {}  # what users asked `replicate` for
        self.weakened: dict[int, Task] = {}  # hot or replicated results that lost a holder
        self.network_rate = ASSUMED_NETWORK_RATE
        self.totals = Totals()
        self.lag = 0.0  # how late the scheduler has lately been, which any move suffers too
        self.longest_cycle = self.longest_stall = 0.0  # timed by the driver
        self.decisions: deque[tuple[float, str, str, str, str]] = deque(maxlen=REMEMBERED_DECISIONS)
        self.on_decision: Callable[[str, str, str], None] = lambda action, worker, reason: None
        self.worker_mail: dict[Worker, None] = {}
        self.client_mail: dict[Session, None] = {}
        self._least_large = 0

    @property
    def staying(self) -> int:
        return len(self.workers) - len(self.retiring)

    def result(self, key: int) -> Result | None:
        return self.tasks.get(key)

    def tell(self, worker: Worker, message: ToWorker) -> None:
        worker.outbox.append(message)
        self.worker_mail[worker] = None

    def reply(self, session: Session, message: ToClient) -> None:
        if session.connected:
            session.outbox.append(message)
            self.client_mail[session] = None

    def note(self, action: str, task: Task | None, worker: Worker | None, reason: str) -> None:
        names = task.name if task else "", worker.name if worker else ""
        self.decisions.append((self.now, action, *names, reason))
        if task is None:
            self.on_decision(action, names[1], reason)

    def find_workers(self, names: list[str]) -> list[Worker]:
        """The workers that have these names, addresses or hosts."""
        found: list[Worker] = []
        for name in names:
            bare = name.strip().removeprefix("tcp://")
            if worker := self.workers.get(name) or self.addresses.get(bare):
                found.append(worker)
            elif bare in self.hosts:
                found += [worker for worker in self.workers.values() if worker.host == bare]
        return list(dict.fromkeys(found))

    def incarnation(self, worker: Worker) -> Worker:
        """The latest record of the same process."""
        latest = self.workers.get(worker.name, worker)
        return latest if latest.process == worker.process else worker

    def record(self, task: Task, worker: Worker, copy: int) -> None:
        """From here on the copy counts: promise 1."""
        if task.holders is None:
            task.holders = {}
            if task.size > self._least_large:
                self._track_large(task)
        if worker not in task.holders:
            worker.held[task.key] = task
            task.group.job.held += task.size
            self._count_in_memory(task, worker, task.size)
        task.holders[worker] = copy

    def strike(self, task: Task, worker: Worker) -> None:
        """Takes a copy off the record for good, and has it deleted."""
        assert task.holders is not None
        key, size = task.key, task.size
        self.discard(worker, key, task.holders.pop(worker))
        del worker.held[key]
        if key in worker.on_disk:
            worker.on_disk.remove(key)
        else:
            self._count_in_memory(task, worker, -size)
        task.group.job.held -= size
        if not task.holders:
            task.holders = None
            if self.largest.pop(key, None) and len(self.largest) < TRACKED_LARGEST // 4:
                self._least_large = 0

    def discard(self, worker: Worker, key: int, copy: int) -> None:
        """Has a copy that is not on record deleted."""
        worker.struck.append((key, copy))
        self.worker_mail[worker] = None

    def spilled(self, task: Task, worker: Worker, on_disk: bool) -> None:
        if on_disk and task.key not in worker.on_disk:
            worker.on_disk.add(task.key)
            self._count_in_memory(task, worker, -task.size)
        elif not on_disk and task.key in worker.on_disk:
            worker.on_disk.remove(task.key)
            self._count_in_memory(task, worker, task.size)

    def idle_replica_bytes(self) -> int:
        """Memory in further copies of hot results that no task wants, which drops will free."""
        latest = islice(reversed(self.hot.values()), SAMPLED_HOT)
        return sum(
            task.size * max(len(task.holders) - self.requested_copies.get(task.key, 1), 0)
            for task in latest
            if task.holders and not task.waiter_count
        )

    def mark_hot(self, task: Task) -> None:
        if not task.divided:
            task.hot = True
            self.hot[task.key] = task

    def _count_in_memory(self, task: Task, worker: Worker, change: int) -> None:
        group = task.group
        job = group.job
        self.in_memory += change
        worker.in_memory += change
        group.in_memory += change
        job.in_memory += change
        if group.in_memory > group.report.peak_bytes:
            group.report.peak_bytes = group.in_memory
        if job.in_memory > job.peak:
            job.peak = job.in_memory

    def _track_large(self, task: Task) -> None:
        self.largest[task.key] = task
        if len(self.largest) > 2 * TRACKED_LARGEST:
            kept = nlargest(TRACKED_LARGEST, self.largest.values(), key=lambda each: each.size)
            self.largest = {each.key: each for each in kept}
            self._least_large = kept[-1].size
