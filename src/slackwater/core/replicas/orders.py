"""What users order: replicate, rebalance and retire. These run even with every policy off.

Each order is a generator that does what it can through the arbiter, yields until the next
tick, and returns its answer.
"""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterable, Iterator
from heapq import heapify, heappop, heappush
from itertools import islice

from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.state import facts
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.history import Fact, History
from slackwater.core.state.records import DONE, Task, Worker
from slackwater.core.state.users import User
from slackwater.protocol.workers import Stop

AT_ONCE = 256  # results that one order works on in one tick
PATIENCE_SECONDS = 30.0  # without any progress, after which an order is given up
PAUSE_SECONDS = 2.0  # for which a scatter waits for paused workers, whose pauses are mostly brief
Order = Generator[None, None, object]


class OrderFailed(Exception):
    pass


def _check_fit(tasks: list[Task], pool: list[Worker]) -> None:
    if roomiest := max(pool, key=lambda w: w.memory_limit - w.health.overhead, default=None):
        cap = roomiest.memory_limit
        for task in tasks:
            if task.size > cap - roomiest.health.overhead:
                size = f"{task.name} has {task.size / MIB:.0f} MiB"
                raise OrderFailed(f"{size}, and does not fit a worker's cap of {cap / MIB:g} MiB")


class _Targets:
    """Open workers, emptiest first."""

    def __init__(self, workers: Iterable[Worker]) -> None:
        self._heap = [(self._fullness(w), i, w) for i, w in enumerate(workers) if w.open]
        heapify(self._heap)

    @staticmethod
    def _fullness(worker: Worker) -> float:
        return worker.load + worker.health.on_disk / worker.memory_limit

    def choose(self, task: Task, count: int, hosts: set[str]) -> list[Worker]:
        """Workers that lack a result, on machines other than `hosts` where there are any."""
        seen = []
        chosen: list[Worker] = []
        nearby: list[Worker] = []
        while self._heap and len(chosen) < count and len(nearby) < count + 128:
            seen.append(heappop(self._heap))
            worker = seen[-1][2]
            if task.key in worker.held or task.key in worker.asked:
                continue
            if task.size < worker.memory_limit:
                (nearby if worker.host in hosts else chosen).append(worker)
                hosts.add(worker.host)
        chosen = (chosen + nearby)[:count]
        for fullness, index, worker in seen:
            added = task.size / worker.memory_limit if worker in chosen else 0
            heappush(self._heap, (fullness + added, index, worker))
        return chosen


class Orders:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        arbiter: Arbiter,
        reinstate: Callable[[Worker], None],
    ) -> None:
        self._reinstate = reinstate
        self._cluster = cluster
        self._history = history
        self._arbiter = arbiter
        self._short: dict[int, Task] = {}  # results with fewer copies than a user asked for
        self._stopped: set[Worker] = set()
        self._progress: dict[Worker, tuple[int, float]] = {}  # results left, and since when

    def tick(self, weakened: Iterable[Task]) -> None:
        """Restores lost copies that users asked for, and drains retiring workers."""
        cluster = self._cluster
        self._short.update((t.key, t) for t in weakened if t.key in cluster.requested_copies)
        if not self._short and not cluster.retiring:
            return
        targets = _Targets(cluster.workers.values())
        for task in list(islice(self._short.values(), AT_ONCE)):
            del self._short[task.key]
            wanted = cluster.requested_copies.get(task.key, 0)
            if task.refs and len(task.holders or ()) < wanted:
                self._short[task.key] = task
                self._top_up(task, wanted, targets, "a copy that a user asked for was lost")
            elif task.refs and wanted > 1 and len(cluster.hosts) > 1:
                self._spread(task, targets)
        self._stopped &= cluster.retiring.keys()
        self._progress = {w: p for w, p in self._progress.items() if w in cluster.retiring}
        for worker in list(cluster.retiring):
            self._drain(worker, targets)

    def replicate(
        self, tasks: list[Task], copies: int | None, names: list[str] | None, user: User | None
    ) -> Order:
        """A `user` can't lower the count of another's result. None stands for an operator."""
        cluster = self._cluster
        asked = copies or len(cluster.find_workers(names) if names else cluster.workers) or 1
        for task in tasks:
            own = user in (None, task.group.session.principal)
            if (count := cluster.requested_copies.get(task.key, 0)) < asked or (
                own and count > asked
            ):
                self._history.fact(task, Fact.COPIES, asked)
                facts.apply(cluster, task, Fact.COPIES, asked)
        with self._arbiter.gathering(tasks):
            yield from self._gather(tasks, asked, names)
        self._short.update((task.key, task) for task in tasks)  # for workers that join later
        return None

    def rebalance(self, tasks: list[Task] | None, names: list[str] | None) -> Order:
        cluster, arbiter = self._cluster, self._arbiter
        pool = cluster.find_workers(names) if names else list(cluster.workers.values())
        held = {w: sum(task.size for task in w.held.values()) for w in pool if w.open}
        only = None if tasks is None else set(tasks)
        capacity = sum(worker.memory_limit for worker in held)
        total = sum(held.values())
        excess = {w: size - total * w.memory_limit // capacity for w, size in held.items()}
        moves = []
        for source in [worker for worker in held if excess[worker] > 0]:
            for task in source.held.values():
                movable = not task.hot and (only is None or task in only)
                if movable and task.size <= 2 * excess[source]:
                    target = min(excess, key=excess.__getitem__)
                    gain = excess[source] - excess[target] > task.size
                    if gain and task.key not in target.held:
                        excess[source] -= task.size
                        excess[target] += task.size
                        moves.append((task, source, target))
        for start in range(0, len(moves), AT_ONCE):
            batch = moves[start : start + AT_ONCE]
            for task, source, target in batch:
                arbiter.add(task, target, "a user asked", instead_of=source, to_disk=True)
            while any(t.key in arbiter.coming or t.key in arbiter.dropping for t, _, _ in batch):
                yield
        return None

    def await_drained(self, workers: list[Worker]) -> Order:
        while alive := [each for each in map(self._cluster.incarnation, workers) if each.alive]:
            if kept := next((each for each in alive if not each.retiring), None):
                raise OrderFailed(f"no other worker has room for what {kept.name} holds")
            yield
        return None

    def _gather(self, left: list[Task], asked: int, names: list[str] | None) -> Iterator[None]:
        cluster = self._cluster
        deadline, began = cluster.now + PATIENCE_SECONDS, cluster.now
        while left:
            pool = cluster.find_workers(names) if names else list(cluster.workers.values())
            pool = [worker for worker in pool if not worker.retiring]
            _check_fit(left[:AT_ONCE], pool)
            wanted, targets = min(asked, len(pool)), _Targets(pool)
            # A literal is safe in the state folder, so its copies can follow when workers resume.
            able = sum(worker.open for worker in pool)
            if cluster.now - began > PAUSE_SECONDS and all(each.literal for each in left[:AT_ONCE]):
                wanted = min(wanted, able)
            among = set(pool) if names else None
            unfinished = [
                task
                for task in left[:AT_ONCE]
                if task.refs
                and task.state <= DONE
                and not (pool and self._top_up(task, wanted, targets, "a user asked", among))
            ]
            moving = any(task.state < DONE or self._is_moving(task) for task in unfinished)
            if len(unfinished) < len(left[:AT_ONCE]) or moving or not pool:
                deadline = cluster.now + PATIENCE_SECONDS
            elif cluster.now > deadline:
                raise OrderFailed(f"too few workers have room for a copy of {left[0].name}")
            if left := unfinished + left[AT_ONCE:]:
                yield

    def _spread(self, task: Task, targets: _Targets) -> None:
        """Adds a copy on a second machine, if they are all on one."""
        hosts = {worker.host for worker in task.holders or ()}
        if len(hosts) == 1:
            self._short[task.key] = task
            for target in targets.choose(task, task.key not in self._arbiter.coming, set(hosts)):
                if target.host not in hosts:
                    self._arbiter.add(task, target, "its copies are on one machine", to_disk=True)

    def _is_moving(self, task: Task) -> bool:
        return any(task.key in each.incoming for each in self._arbiter.coming.get(task.key, ()))

    def _top_up(
        self,
        task: Task,
        wanted: int,
        targets: _Targets,
        reason: str,
        among: set[Worker] | None = None,
    ) -> bool:
        """Asks for the copies that are lacking. True if there are enough already."""
        holders = [w for w in task.holders or () if not w.retiring and (not among or w in among)]
        coming = list(self._arbiter.coming.get(task.key, ()))
        hosts = {worker.host for worker in holders + coming}
        lacking = wanted - len(holders) - len(coming)
        if lacking > 0:
            for target in targets.choose(task, lacking, hosts):
                self._arbiter.add(task, target, reason, to_disk=True)
        return len(holders) >= wanted

    def _drain(self, worker: Worker, targets: _Targets) -> None:
        cluster, reason = self._cluster, f"{worker.name} is retiring"
        for task in list(islice(worker.held.values(), AT_ONCE)):
            if task.key in cluster.requested_copies:
                self._short[task.key] = task  # too few workers may be staying for all its copies
            wanted = max(min(cluster.requested_copies.get(task.key, 1), cluster.staying), 1)
            if self._top_up(task, wanted, targets, reason):
                self._arbiter.drop(task, worker, reason)
        all_back = cluster.now - cluster.started > cluster.settings.worker_timeout
        hopeless = worker.health.draining and not cluster.staying and all_back
        drained = not (worker.held or worker.assigned or worker.sending)
        if (drained or hopeless) and worker not in self._stopped:
            self._stopped.add(worker)
            cluster.tell(worker, Stop())
        elif worker not in self._stopped and self._is_stuck(worker):
            # Whoever asked may have gone, so giving up can't be left to them.
            self._reinstate(worker)

    def _is_stuck(self, worker: Worker) -> bool:
        now = self._cluster.now
        left, since = self._progress.get(worker, (-1, now))
        if left != len(worker.held) or worker.assigned or worker.sending:
            self._progress[worker] = len(worker.held), now
            return False
        return now - since > PATIENCE_SECONDS or not self._cluster.staying
