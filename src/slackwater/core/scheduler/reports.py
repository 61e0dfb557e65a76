"""Describes the cluster to its users and operators. Nothing here changes any state."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Generator
from heapq import nlargest
from itertools import islice
from typing import Any

from msgspec.structs import asdict

from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.chores import consume
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.membership import SHUN_REASON
from slackwater.core.scheduler.quota import Quota
from slackwater.core.state.records import STATE_NAMES, Job, Result, Task, Worker
from slackwater.protocol import views

LISTED_AT_ONCE = 50_000  # results in one turn: about 5 ms
SHOWN = 12
SHOWN_JOBS = 100
SHOWN_DECISIONS = 50
_PUNCTUATION = str.maketrans("", "", "()[]'\" ")


def is_running(job: Job) -> bool:
    streaming = job.live and not job.outcome and job.received < job.declared
    return bool(job.active or streaming)


class Reports:
    def __init__(self, engine: Engine, durable: Durable, quota: Quota) -> None:
        self.standbys: views.Standbys | None = None
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._quota = quota

    def report(self, job: str) -> views.Report:
        found = self.job(job)
        groups = [group.report for group in found.groups.values()]
        return views.Report(self._job_view(found), found.peak, groups)

    def status(self) -> views.Status:
        cluster = self._cluster
        jobs = sorted(cluster.jobs.values(), key=lambda job: (not is_running(job), -job.ended))
        largest = dict(cluster.largest)
        for worker in islice(cluster.workers.values(), 32):
            largest.update(islice(worker.held.items(), SHOWN))
        hot = [each for each in islice(reversed(cluster.hot.values()), 500) if each.holders]
        latest = list(islice(reversed(cluster.decisions), SHOWN_DECISIONS))[::-1]
        return views.Status(
            cluster.now,
            cluster.started,
            cluster.recovering,
            sum(session.connected for session in cluster.sessions.values()),
            len(cluster.tasks),
            [type(policy).__name__ for policy in self._engine.manager.policies],
            cluster.totals,
            [self._worker_view(worker) for worker in cluster.workers.values()],
            [self._job_view(job) for job in jobs[:SHOWN_JOBS]],
            [self._result_view(t) for t in nlargest(SHOWN, largest.values(), lambda t: t.size)],
            [self._result_view(t) for t in nlargest(SHOWN, hot, lambda t: t.waiter_count)],
            [views.Decision(*decision) for decision in latest],
            cluster.longest_cycle,
            cluster.longest_stall,
            self._storage(),
            self.standbys,
        )

    def users(self) -> list[views.UserView]:
        clients = Counter(each.user for each in self._cluster.sessions.values() if each.connected)
        kept = Counter[str]()
        for job in self._cluster.jobs.values():
            kept[job.session.user] += job.held
        found = (
            views.UserView(
                *(name, bool(user.ticket), user.weight, clients[name]),
                *(user.stored, user.state_quota, kept[name], user.kept_quota),
            )
            for name, user in sorted(self._cluster.users.items())
        )
        return [each for each in found if each != views.UserView(each.name)]

    def has_what(self) -> Order:
        found: dict[str, list[tuple[int, str]]] = {}
        listed = 0
        for address, worker in list(self._cluster.addresses.items()):
            names = found[address] = []
            for piece in consume(list(worker.held.values())):
                names += [(result.key, result.name) for result in piece]
                if (listed := listed + len(piece)) >= LISTED_AT_ONCE:
                    listed = 0
                    yield
        return found

    def _storage(self) -> views.Storage:
        quota, datasets = self._quota, self._durable.datasets
        users = nlargest(1, self._cluster.users.values(), key=lambda user: user.stored)
        return views.Storage(
            quota.free,
            quota.error,
            bool(users and quota.is_short(users[0])),
            users[0].name if users else "",
            users[0].stored if users else 0,
            [name for name, (_, dataset) in datasets.items() if dataset.outdated][:SHOWN],
        )

    def explain(self, name: str) -> Order:
        """Takes a key as people type it: `('x', 0)`, `("x",0)` and `x,0` are the same."""
        wanted = name.strip().translate(_PUNCTUATION)
        stem = wanted.partition(",")[0]

        def matches(text: str) -> bool:
            return text == name or (stem in text and text.translate(_PUNCTUATION) == wanted)

        found: list[Task] = []
        yield from self.scan(lambda tasks: found.extend(t for t in tasks if matches(t.name)))
        decisions = [views.Decision(*each) for each in self._cluster.decisions if matches(each[2])]
        found = [task for task in found if task.key in self._cluster.tasks]
        if decisions and wanted and not found:
            return [
                views.Explanation(decisions[0].name, "", "", "forgotten", 0, [], 0, [], decisions)
            ]
        return [self._explanation(task, decisions) for task in found[-SHOWN:]]

    def scan(self, visit: Callable[[list[Task]], None]) -> Generator[None, None, None]:
        """Shows every task to `visit`, as a chore."""
        chore = map(visit, self._cluster.tasks.pages())
        self._engine.lifecycle.chores.start(chore)
        while chore in self._engine.lifecycle.chores.pending:
            yield

    def _explanation(self, task: Task, decisions: list[views.Decision]) -> views.Explanation:
        result = task.result
        waiters = (each.name for each in result.dependents or () if each.active)
        return views.Explanation(
            task.name,
            task.group.session.user,
            task.group.job.id,
            STATE_NAMES[task.state],
            result.size,
            [views.Holder(w.name, task.key in w.on_disk) for w in result.holders or ()],
            result.waiter_count,
            list(islice(waiters, min(SHOWN, result.waiter_count))),
            decisions,
        )

    def job(self, name: str) -> Job:
        if (job := self._cluster.jobs.get(name.strip())) is None:
            raise OrderFailed(f"no job is named {name!r}")
        return job

    def describe(self, worker: Worker) -> dict[str, Any]:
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
    def _result_view(result: Result) -> views.ResultView:
        user, copies = result.group.session.user, len(result.holders or ())
        return views.ResultView(result.name, user, result.size, copies, result.waiter_count)
