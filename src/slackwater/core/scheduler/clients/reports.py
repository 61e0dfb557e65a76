"""Describes the cluster to its users and operators. Nothing here changes any state."""

from __future__ import annotations

import re
from collections import Counter, deque
from collections.abc import Callable, Generator, Sequence
from heapq import nlargest
from itertools import chain, islice
from operator import attrgetter
from typing import Any

from msgspec.structs import asdict, replace

from slackwater.config.limits import HEARTBEAT_SECONDS, SCRIPT_PLACES, SLOTS
from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.accounts import is_running, job_view
from slackwater.core.scheduler.accounts.outlook import Outlook
from slackwater.core.scheduler.base.chores import consume
from slackwater.core.scheduler.clients.demand import Demand
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.naming import plugins
from slackwater.core.scheduler.tasks.kept_quota import kept_by_user
from slackwater.core.state.objects import Objects
from slackwater.core.state.records import STATE_NAMES, Job, Result, Session, Task, Worker
from slackwater.core.state.stored import StoredWorker
from slackwater.protocol import views
from slackwater.protocol.questions import History

LISTED_AT_ONCE = 50_000  # results in one turn: about 5 ms
SEARCH_SECONDS_A_TASK = 2e-5  # between searches for the largest results: 100 times their cost
SHOWN = 12
SHOWN_RUNNING = 100  # jobs
SHOWN_ENDED = 20  # of each kind: failed, holding the most, and latest
SHOWN_DECISIONS = 50
SILENT_SECONDS = 4 * HEARTBEAT_SECONDS
_PUNCTUATION = str.maketrans("", "", "()[]'\"\u2018\u2019\u201c\u201d \t\r\n\N{NO-BREAK SPACE}")
_LEFT_OUT = re.compile(r"…|\.\.\.")  # where a page has cut a key short
_OUTPUT = re.compile(r"\[\d+\]$")  # of an exchange, after its name


class Reports:
    def __init__(self, engine: Engine, durable: Durable) -> None:
        self.standbys: views.Standbys | None = None
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self.demand = Demand(engine)
        self._next_search = 0.0

    def report(self, job: str) -> views.Report:
        report = self._engine.accounts.report(self.job(job))
        report.is_script = report.job.id in self._durable.scripts.by_job
        return report

    def status(self) -> views.Status:
        cluster = self._cluster
        outlook = Outlook(cluster)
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
            [self._job_view(job, outlook) for job in self._notable_jobs()],
            list(map(self._result_view, self._largest())),
            list(map(self._result_view, self._hottest())),
            [views.Decision(*decision) for decision in latest],
            cluster.longest_cycle,
            cluster.longest_stall,
            self._storage(),
            self.standbys,
            sorted(self.users(), key=lambda user: -user.kept),
            list(cluster.lost.values()),
            self.demand.wanted_workers(wanted := self.demand.by_environment()),
            self._awaited(),
            plugins.views(self._durable.files, cluster),
            self._engine.storing.view(),
            environments=self._engine.environments.views(wanted),
            failing_policies=self._engine.manager.failing(),
            unfenced=self._engine.leases.unfenced,
        )

    def _job_view(self, job: Job, outlook: Outlook) -> views.JobView:
        view, scripts = outlook.view(self._engine.accounts.account(job)), self._durable.scripts
        if (key := scripts.by_job.get(job.id)) is not None and key in scripts.live:
            view.is_queued = not scripts.all[key].runner
        return view

    def history(self, question: History) -> Order:
        """A name may be a script's id. Unfinished jobs have the states that `status` gives them."""
        name, scripts = question.name.strip().casefold(), self._durable.scripts.all.values()
        by_id = {each.job for each in scripts if name in each.id.casefold()} if name else set()
        found = yield from self._engine.accounts.search(question, by_id)
        outlook = Outlook(self._cluster)
        for at, record in enumerate(found.jobs):
            if record.state == "running" and (job := self._cluster.jobs.get(record.id)):
                found.jobs[at] = replace(record, state=self._job_view(job, outlook).shown_state)
        return found

    def _largest(self) -> list[Result]:
        """Only a few are tracked, so others must be looked for once those have gone."""
        cluster = self._cluster
        if cluster.now >= self._next_search and not cluster.knows_largest(SHOWN):
            self._next_search = cluster.now + SEARCH_SECONDS_A_TASK * len(cluster.tasks)
            for _ in islice(search := cluster.find_largest(LISTED_AT_ONCE), 1):
                self._engine.lifecycle.chores.start(search)
        return nlargest(SHOWN, cluster.largest.values(), attrgetter("size"))

    def _awaited(self) -> list[views.AwaitedWorker]:
        engine = self._engine
        waits: list[tuple[Worker | StoredWorker, Sequence[Task | Result]]] = [
            *((each.worker, tasks) for each, tasks in engine.failures.awaited().items()),
            *engine.reachability.awaited().items(),
            *((worker, [result]) for result, worker in engine.orders.too_large.items()),
        ]
        by_name: dict[str, views.AwaitedWorker] = {}
        for worker, wanted in waits:
            view = views.AwaitedWorker(worker.name, worker.address, 0, wanted[0].name)
            by_name.setdefault(worker.name, view).results += len(wanted)
        return list(by_name.values())

    def users(self) -> list[views.UserView]:
        clients = Counter(each.user for each in self._cluster.sessions.values() if each.connected)
        kept, running = kept_by_user(self._cluster), Counter[str]()
        for job in self._cluster.jobs.values():
            if job.live:
                running[job.session.user] += is_running(job)
        workers = self._cluster.workers.values()
        in_slots = (task for each in workers for task in islice(each.assigned.values(), each.slots))
        slots = Counter(task.group.session.user for task in in_slots)
        found = (
            views.UserView(
                *(name, bool(user.ticket), user.weight, clients[name]),
                *(user.stored, user.state_quota, kept[user], user.kept_quota, running[name]),
                *(slots[name], user.min_slots, user.max_slots),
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

    def processing(self) -> dict[str, list[tuple[int, str]]]:
        return {
            address: [(task.key, task.name) for task in worker.assigned.values()]
            for address, worker in self._cluster.addresses.items()
        }

    def jobs_of(self, session: Session, since: float) -> list[str]:
        """Those that failed come first, and then the longest."""
        jobs = [job for job in session.jobs.values() if is_running(job) or job.ended >= since]
        jobs.sort(key=lambda job: (job.error is None, -job_view(job, self._cluster).seconds))
        return [job.id for job in jobs]

    def recipe(self, key: int, origin: bool) -> tuple[bytes, list[tuple[str, int]]]:
        """A task's payload, and its inputs' names and keys."""
        if (result := self._cluster.result(key)) is None:
            raise OrderFailed("the scheduler no longer has that task")
        task = result.task
        while origin and (failed := [dep.task for dep in task.deps if dep.task.failure]):
            task = failed[0]
        if task.result.literal or task.exchange is not None:
            raise OrderFailed(f"{task.name} is data, not a call that could be made again")
        return task.payload, [(dep.name, dep.key) for dep in task.deps]

    def _notable_jobs(self) -> list[Job]:
        """No number of small jobs pushes out one that failed, or one that holds much."""
        jobs = self._cluster.jobs.values()
        running = [job for job in jobs if job.live and is_running(job)]
        strays = (each for w in self._cluster.workers.values() for each in w.strays.values())
        running_on = list(dict.fromkeys(each.task.group.job for each in strays if each.task))
        return list(
            dict.fromkeys(
                nlargest(SHOWN_RUNNING, running, lambda job: (job.active, job.held))
                + running_on[:SHOWN_ENDED]
                + nlargest(SHOWN_ENDED, (job for job in jobs if job.error), attrgetter("ended"))
                + nlargest(SHOWN_ENDED, (job for job in jobs if job.held), attrgetter("held"))
                + nlargest(SHOWN_ENDED, jobs, attrgetter("ended"))
            )
        )

    def _hottest(self) -> list[Result]:
        """The hot results that most tasks wait for, and then those that most have read."""
        cluster = self._cluster
        found = dict.fromkeys(islice(reversed(cluster.hot.values()), 500))
        for job in cluster.jobs.values():
            if job.much_read and job.live:
                found |= dict.fromkeys(job.much_read.values())
        exist = (each for each in found if each.holders or (each.ready and each.holds))
        return nlargest(SHOWN, exist, lambda each: (each.hot * each.waiter_count, each.reads))

    def _storage(self) -> views.Storage:
        quota, datasets = self._engine.quota, self._durable.datasets
        users = nlargest(1, self._cluster.users.values(), key=lambda user: user.stored)
        return views.Storage(
            quota.free,
            self._cluster.history.error,
            bool(users and quota.is_short(users[0])),
            users[0].name if users else "",
            users[0].stored if users else 0,
            [name for name, (_, dataset) in datasets.items() if dataset.outdated][:SHOWN],
            len(self._durable.folder.suspended & self._durable.tickets.keys()),
        )

    def explain(self, name: str, partial: bool) -> Order:
        """Takes a key as people type it: `('x', 0)`, `("x",0)` and `x,0` are the same.

        It may be cut short with an ellipsis, as pages show it. With `partial`, if no key is that,
        those that contain it will do.
        """
        search = _Search(name)
        stem = search.stem
        exact: deque[tuple[Task, str]] = deque(maxlen=SHOWN)
        near: list[tuple[Task, str]] = []

        def visit(tasks: list[Task]) -> None:
            named = [(task, task.name) for task in tasks if stem in task.name]
            for task, each in named:
                if search.is_key(each, task.exchange is not None):
                    exact.append((task, each))
                elif partial and len(near) < SHOWN and search.is_in(each):
                    near.append((task, each))

        yield from self.scan(visit)
        decided: dict[str, list[views.Decision]] = {}
        for each in self._cluster.decisions:
            if each[2] and stem in each[2]:
                decided.setdefault(each[2], []).append(views.Decision(*each))
        known = self._cluster.tasks
        found = [each for each in exact if each[0].key in known]
        forgotten = list(filter(search.is_key, decided))
        if not found and (steps := self._steps(search)):
            return steps
        if partial and not (found or forgotten):
            found = [each for each in near if each[0].key in known]
            forgotten = list(filter(search.is_in, decided))
        return [_explanation(*each, decided, self._cluster.objects) for each in found] or [
            views.Explanation(each, "", "", "forgotten", 0, [], 0, [], decided[each])
            for each in forgotten[-SHOWN:]
        ]

    def _steps(self, search: _Search) -> list[views.Explanation]:
        """The tasks that reports name, which may be forgotten, or fused into another's chain."""
        found, outlook = [], Outlook(self._cluster)
        for job in self._cluster.jobs.values():
            groups = (g for g in job.groups.values() if g.long_running or g.report.slowest)
            named = {
                each.name: ("running" if each.running else "finished", "")
                for group in groups
                for each in outlook.slowest(group)
            }
            for each in [job.error, *job.error.others] if job.error else ():
                named[each.task] = "failed", f"{each.task}: {each.text}"
            found += [
                views.Explanation(name, job.session.user, job.id, state, 0, [], 0, [], [], 0, error)
                for name, (state, error) in named.items()
                if search.stem in name and search.is_key(name)
            ]
        return found[-SHOWN:]

    def scan(self, visit: Callable[[list[Task]], None]) -> Generator[None, None, None]:
        """Shows every task to `visit`, as a chore."""
        chore = map(visit, self._cluster.tasks.pages())
        self._engine.lifecycle.chores.start(chore)
        while chore in self._engine.lifecycle.chores.pending:
            yield

    def job(self, name: str) -> Job:
        if (job := self._cluster.jobs.get(name.strip())) is None:
            raise OrderFailed(f"no job is named {name!r}")
        return job

    def workers(self) -> list[dict[str, Any]]:
        return list(map(self.describe, self._cluster.workers.values()))

    def describe(self, worker: Worker) -> dict[str, Any]:
        return {**asdict(worker.health), **asdict(self._worker_view(worker))} | {
            "versions": worker.versions,
            "resources": {
                k: n for k, n in worker.resources.items() if k not in (SCRIPT_PLACES, SLOTS)
            },
        }

    def _worker_view(self, worker: Worker) -> views.WorkerView:
        health, paged = worker.health, Outlook(self._cluster).paged_on(worker)
        avoided = next(iter(self._cluster.avoided.get(worker, {}).values()), "")
        paused = health.paused or (worker.shunned_for if worker.shunned else avoided)
        state = "retiring" if worker.retiring else "paused" if paused else "running"
        if (silent := self._engine.membership.silence(worker)) < SILENT_SECONDS:
            silent = 0.0
        return views.WorkerView(
            worker.name,
            worker.address,
            worker.host,
            "silent" if silent else state,
            paused,
            min(worker.slots + self._engine.reservations.further_slots(worker), worker.all_slots),
            len(worker.assigned) + len(worker.seceded),
            len(worker.held),
            worker.memory_limit,
            health.overhead,
            health.task_memory,
            health.in_memory,
            health.on_disk + paged,
            health.peak,
            health.spilled,
            health.read_back,
            health.paused_seconds,
            health.unclaimed,
            silent,
            worker.slowness_text,
            worker.slow.tasks if worker.slow and worker.one_slow_task else 0.0,
            environment=worker.environment,
            packed=health.packed,
            zone=worker.zone,
            actors=len(self._cluster.actors_on(worker)),
            paged=paged,
        )

    @staticmethod
    def _result_view(result: Result) -> views.ResultView:
        user, copies = result.group.session.user, len(result.holders or ())
        waiters = result.waiter_count
        reads = max(result.reads - waiters, 0)
        return views.ResultView(result.name, user, result.size, copies, waiters, reads)


class _Search:
    def __init__(self, typed: str) -> None:
        whole = _OUTPUT.sub("", typed.strip())
        self.stem = max(re.findall(r"[\w-]+", whole), key=len, default="")  # in every match
        self._pieces, self._exchange = (
            _LEFT_OUT.split(each.translate(_PUNCTUATION)) for each in (typed, whole)
        )

    def is_key(self, name: str, is_exchange: bool = False) -> bool:
        pieces = self._exchange if is_exchange else self._pieces
        bare = name.translate(_PUNCTUATION)
        if len(pieces) == 1:
            return bare == pieces[0]
        return bare.startswith(pieces[0]) and bare.endswith(pieces[-1]) and _has(bare, pieces)

    def is_in(self, name: str) -> bool:
        return _has(name.translate(_PUNCTUATION), self._pieces)


def _has(text: str, pieces: list[str]) -> bool:
    """Whether it has them all, in this order."""
    for piece in pieces:
        if piece not in text:
            return False
        text = text.partition(piece)[2] if piece else text
    return True


def _explanation(
    task: Task, name: str, decided: dict[str, list[views.Decision]], objects: Objects
) -> views.Explanation:
    results = task.results
    waiter_count = sum(result.waiter_count for result in results)
    waiters = (each.name for result in results for each in result.dependents or () if each.active)
    decisions = decided.get(task.name, [])
    if task.exchange is not None:  # its results are named `task[index]`
        of_results = (each for name, each in decided.items() if name.startswith(f"{task.name}["))
        decisions = sorted(chain(decisions, *of_results), key=attrgetter("time"))
    size, error = sum(result.size for result in results), task.result.error
    return views.Explanation(
        name,
        task.group.session.user,
        task.group.job.id,
        STATE_NAMES[task.state],
        size,
        [views.Holder(w.name, task.key in w.on_disk) for w in task.result.holders or ()],
        waiter_count,
        list(islice(waiters, min(SHOWN, waiter_count))),
        decisions,
        size if task.exchange is not None else 0,
        f"{error.task}: {error.text}" if error else "",
        stored.name if (stored := objects.of(task.result)) else "",
    )
