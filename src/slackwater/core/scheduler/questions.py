"""Answers clients' and operators' questions. Each public method is a verb of `Ask`.

A verb that takes time is a generator, which is resumed every tick until it returns.
"""

from __future__ import annotations

from collections.abc import Callable, Generator
from heapq import nlargest
from itertools import islice
from typing import Any

from msgspec.structs import asdict

from slackwater.core.replicas.manager import Manager
from slackwater.core.replicas.orders import Order, OrderFailed, Orders
from slackwater.core.scheduler.intake import Intake
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.membership import SHUN_REASON, Membership
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, RUNNING, STATE_NAMES, WAITING, Job, Task, Worker
from slackwater.protocol import views
from slackwater.protocol.base import Cause, Failure

SHOWN = 12
SHOWN_JOBS = 100
SHOWN_DECISIONS = 50
_PUNCTUATION = str.maketrans("", "", "()[]'\" ")


def is_running(job: Job) -> bool:
    streaming = job.live and not job.outcome and job.received < job.declared
    return bool(job.active or streaming)


class Questions:
    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        membership: Membership,
        intake: Intake,
        manager: Manager,
        orders: Orders,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._membership = membership
        self._intake = intake
        self._manager = manager
        self._orders = orders

    def workers(self, names: list[str] | None = None) -> list[dict[str, Any]]:
        found = self._cluster.workers.values() if names is None else self._named(names)
        return [self._describe(worker) for worker in found]

    def who_has(self, keys: list[int]) -> list[list[str]]:
        found = (self._cluster.tasks.get(key) for key in keys)
        return [[w.address for w in task.holders or ()] if task else [] for task in found]

    def has_what(self) -> dict[str, list[tuple[int, str]]]:
        return {
            address: [(key, task.name) for key, task in worker.held.items()]
            for address, worker in self._cluster.addresses.items()
        }

    def datasets(self) -> list[str]:
        return list(self._intake.datasets)

    def dataset(self, name: str) -> tuple[list[int], bytes]:
        if name not in self._intake.datasets:
            raise OrderFailed(f"no dataset is named {name!r}")
        publish = self._intake.datasets[name][1]
        return publish.keys, publish.description

    def replicate(
        self, keys: list[int], n: int | None = None, workers: list[str] | None = None
    ) -> Order:
        if workers:
            self._named(workers)
        return (yield from self._orders.replicate(self._tasks(keys), n, workers))

    def rebalance(self, keys: list[int] | None = None, workers: list[str] | None = None) -> Order:
        tasks = None if keys is None else self._tasks(keys)
        while any(task.refs and task.state < DONE for task in tasks or ()):
            yield
        return (yield from self._orders.rebalance(tasks, workers))

    def retire(self, workers: list[str], missing_ok: bool = False) -> Order:
        """A client sends this again after a reconnection, when some may have gone already."""
        leaving = self._cluster.find_workers(workers) if missing_ok else self._named(workers)
        described = [self._describe(worker) for worker in leaving]
        for worker in leaving:
            self._membership.retire(worker, "a user asked")
        try:
            yield from self._orders.await_drained(leaving)
        except OrderFailed:
            for worker in leaving:
                self._membership.reinstate(worker)
            raise
        return described

    def cancel_job(self, job: str) -> Order:
        found = self._job(job)
        failure = Failure(Cause.CANCELLED, f"job {found.id} was cancelled by an operator")

        def cancel(tasks: list[Task]) -> None:
            for task in tasks:
                if task.holds and task.group.job is found and task.state < DONE:
                    self._lifecycle.cancel(task, failure)

        return self._scan(cancel)

    def report(self, job: str) -> views.Report:
        found = self._job(job)
        groups = [group.report for group in found.groups.values()]
        return views.Report(self._job_view(found), found.peak, groups)

    def status(self) -> views.Status:
        cluster = self._cluster
        jobs = sorted(cluster.jobs.values(), key=lambda job: (not is_running(job), -job.ended))
        largest = dict(cluster.largest)
        for worker in islice(cluster.workers.values(), 32):
            largest.update(islice(worker.held.items(), SHOWN))
        hot = [task for task in islice(reversed(cluster.hot.values()), 500) if task.holders]
        latest = list(islice(reversed(cluster.decisions), SHOWN_DECISIONS))[::-1]
        return views.Status(
            cluster.now,
            cluster.started,
            cluster.recovering,
            sum(session.connected for session in cluster.sessions.values()),
            len(cluster.tasks),
            [type(policy).__name__ for policy in self._manager.policies],
            cluster.totals,
            [self._worker_view(worker) for worker in cluster.workers.values()],
            [self._job_view(job) for job in jobs[:SHOWN_JOBS]],
            [self._result_view(t) for t in nlargest(SHOWN, largest.values(), lambda t: t.size)],
            [self._result_view(t) for t in nlargest(SHOWN, hot, lambda t: t.waiter_count)],
            [views.Decision(*decision) for decision in latest],
            cluster.longest_cycle,
            cluster.longest_stall,
        )

    def explain(self, name: str) -> Order:
        """Takes a key as people type it: `('x', 0)`, `("x",0)` and `x,0` are the same."""
        wanted = name.strip().translate(_PUNCTUATION)
        stem = wanted.partition(",")[0]

        def matches(text: str) -> bool:
            return text == name or (stem in text and text.translate(_PUNCTUATION) == wanted)

        found: list[Task] = []
        yield from self._scan(lambda tasks: found.extend(t for t in tasks if matches(t.name)))
        decisions = [views.Decision(*each) for each in self._cluster.decisions if matches(each[2])]
        if decisions and wanted and not found:
            return [
                views.Explanation(decisions[0].name, "", "", "forgotten", 0, [], 0, [], decisions)
            ]
        return [self._explanation(task, decisions) for task in found[-SHOWN:]]

    def _scan(self, visit: Callable[[list[Task]], None]) -> Generator[None, None, None]:
        """Shows every task to `visit`, as a chore."""
        chore = map(visit, self._cluster.tasks.pages())
        self._lifecycle.chores.start(chore)
        while chore in self._lifecycle.chores.pending:
            yield

    def _explanation(self, task: Task, decisions: list[views.Decision]) -> views.Explanation:
        waiters = (each.name for each in task.dependents or () if WAITING <= each.state <= RUNNING)
        return views.Explanation(
            task.name,
            task.group.session.user,
            task.group.job.id,
            STATE_NAMES[task.state],
            task.size,
            [views.Holder(w.name, task.key in w.on_disk) for w in task.holders or ()],
            task.waiter_count,
            list(islice(waiters, min(SHOWN, task.waiter_count))),
            decisions,
        )

    def _tasks(self, keys: list[int]) -> list[Task]:
        return [task for key in keys if (task := self._cluster.tasks.get(key))]

    def _named(self, names: list[str]) -> list[Worker]:
        for name in names:
            if not self._cluster.find_workers([name]):
                raise OrderFailed(f"no worker is named {name!r}")
        return self._cluster.find_workers(names)

    def _job(self, name: str) -> Job:
        if (job := self._cluster.jobs.get(name.strip())) is None:
            raise OrderFailed(f"no job is named {name!r}")
        return job

    def _describe(self, worker: Worker) -> dict[str, Any]:
        return {**asdict(worker.health), **asdict(self._worker_view(worker))} | {
            "versions": worker.versions
        }

    @staticmethod
    def _worker_view(worker: Worker) -> views.WorkerView:
        health = worker.health
        paused = health.paused or (SHUN_REASON if worker.shunned else "")
        return views.WorkerView(
            worker.name,
            worker.address,
            worker.host,
            "retiring" if worker.retiring else "paused" if paused else "running",
            paused,
            worker.slots,
            len(worker.assigned),
            len(worker.held),
            worker.memory_limit,
            health.overhead,
            health.task_memory,
            health.in_memory,
            health.on_disk,
            health.peak,
            health.spilled,
            health.read_back,
            health.paused_seconds,
            health.unclaimed,
        )

    def _job_view(self, job: Job) -> views.JobView:
        running = is_running(job)
        total = max(job.declared, job.received)
        abandoned = job.number and job.finished < job.received
        state = "running" if running else job.outcome or ("cancelled" if abandoned else "finished")
        seconds = (self._cluster.now if running else job.ended) - job.started
        finished = total if state == "finished" and job.number else min(job.finished, total)
        user = job.session.user
        return views.JobView(
            job.id, job.name, user, state, job.started, seconds, total, finished, job.held
        )

    @staticmethod
    def _result_view(task: Task) -> views.ResultView:
        user, copies = task.group.session.user, len(task.holders or ())
        return views.ResultView(task.name, user, task.size, copies, task.waiter_count)
