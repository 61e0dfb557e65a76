"""How a job is getting on: its work left, and what holds it up. Worked out only when asked."""

from __future__ import annotations

from collections.abc import Iterator
from functools import cached_property
from itertools import islice
from operator import itemgetter

from slackwater.core.scheduler.accounts.account import Account
from slackwater.core.scheduler.accounts.jobs import job_view
from slackwater.core.scheduler.accounts.work import work_of
from slackwater.core.scheduler.placement.constraints import has_resources, resources_of, tied_to
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, RESERVING, Group, Job, Task, Worker
from slackwater.protocol.views import JobView, Obstacle, Paging, Stage, Straggler, TaskTime

STRAGGLING = 4  # times as long as the tasks like it
STALE_SECONDS = 2.0  # for what a worker last said of a job's tasks
MOST_DEMANDS = 32  # of one job, that are looked at for one that can't be met
LEAST_LOOKS = 12  # the first few may find processes that are only starting
MOST_GUESSED = 0.2  # of the work that is left, if a share or a time is to be shown
LEAST_WIDE = 4  # tasks. So many of a kind that is not yet timed may take longer than all the rest


class Outlook:
    """For one answer, whose jobs share what it finds of the workers."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def view(self, account: Account) -> JobView:
        job, view = account.job, job_view(account.job, self._cluster)
        reports = [group.report for group in job.groups.values()]
        if (looks := sum(each.looks for each in reports)) >= LEAST_LOOKS:
            view.on_full_cores = sum(each.on_full_cores for each in reports) / looks
            view.in_io = sum(each.in_io for each in reports) / looks
            view.asleep = sum(each.asleep for each in reports) / looks
        view.max_slots = job.session.principal.max_slots
        view.bytes_copied = sum(each.bytes_copied for each in reports)
        view.bytes_refetched = sum(each.bytes_refetched for each in reports)
        found = filter(None, (self._straggler(group) for group in job.groups.values()))
        view.straggler = max(found, key=lambda s: (s.task.running, s.task.seconds), default=None)
        view.done = view.finished / max(view.tasks, 1)
        if view.state == "running":
            view.paging = self._paging(job)
            self._foresee(account, view)
        return view

    def slowest(self, group: Group) -> list[TaskTime]:
        """Slowest first, with those that are still running."""
        found = [*self._running(group), *group.report.slowest]
        return sorted(found, key=lambda each: -each.seconds)

    def paged_on(self, worker: Worker) -> int:
        """Bytes of its running tasks' own memory that are on its disk."""
        groups = {task.group for task in (*worker.assigned.values(), *worker.seceded.values())}
        return sum(size for group in groups for _, size in self._paged(group, worker))

    def _paged(self, group: Group, worker: Worker) -> Iterator[tuple[Task, int]]:
        when, seen = group.long_running.get(worker, (0.0, None))
        if seen and self._cluster.now - when <= STALE_SECONDS:
            yield from ((task, n) for key, n in seen.paged.items() if (task := worker.task(key)))

    def _paging(self, job: Job) -> Paging | None:
        found = [
            (size, TaskTime(task.name, worker.name, seen.seconds, running=True))
            for group in job.groups.values()
            for worker, (_, seen) in group.long_running.items()
            for task, size in self._paged(group, worker)
        ]
        if not found:
            return None
        largest = max(found, key=itemgetter(0))[1]
        return Paging(largest, len(found), sum(size for size, _ in found))

    def _running(self, group: Group) -> Iterator[TaskTime]:
        for worker, (when, seen) in list(group.long_running.items()):
            age, task = self._cluster.now - when, worker.task(seen.key)
            if task is None or age > STALE_SECONDS:
                if not any(self._paged(group, worker)):
                    del group.long_running[worker]
                continue
            name = seen.step or task.name
            if not any(each.name == name for each in group.report.slowest) or task.made:
                yield TaskTime(name, worker.name, seen.seconds + age, running=True)

    def _straggler(self, group: Group) -> Straggler | None:
        """A task that is alone in its group is held against the job's others."""
        if not (group.long_running or group.report.slowest) or not (found := self.slowest(group)):
            return None
        slow = [each for each in found if 2 * each.seconds >= found[0].seconds]
        ended = [each.seconds for each in slow if not each.running]
        is_alone = group.report.tasks + group.active <= 1
        like = [each.report for each in (group.job.groups.values() if is_alone else [group])]
        others = sum(each.tasks for each in like) - len(ended)
        kinds = 1 + group.report.name.count("+")  # fused, of which one may have all the time
        if others < kinds * len(slow):
            return None
        usual = max(sum(each.seconds for each in like) - sum(ended), 0.0) / others
        if found[0].seconds < STRAGGLING * kinds * usual:
            return None
        return Straggler(next((each for each in slow if each.running), slow[0]), others, usual)

    def _foresee(self, account: Account, view: JobView) -> None:
        job, now = account.job, self._cluster.now
        is_served = now - account.served < STALE_SECONDS
        if obstacle := self._obstacle(job):
            view.obstacle, obstacle.stops_job = obstacle, not is_served
        if (work := work_of(job, self._cluster)) is None:
            return
        view.done = work.spent / (work.spent + work.left)
        wide = [each for each in work.untimed if each.active >= LEAST_WIDE]
        view.is_guess = bool(wide) or work.guessed > MOST_GUESSED * work.left
        is_held_up = obstacle or (view.straggler and view.straggler.task.running)
        slots = account.recent_slots(now) if is_served and not is_held_up else 0.0
        if slots and not view.is_guess:
            view.left = max(work.left / slots, work.longest / 2)
        if job.received >= job.declared and (stage := work.stage or next(iter(wide), None)):
            runs = stage.report.runs
            left = (work.left - work.guessed) / slots if slots and work.stage else None
            done, to_come = runs / (runs + stage.active), len(wide) - (stage in wide)
            view.stage = Stage(stage.report.name, done, left, to_come)

    def _obstacle(self, job: Job) -> Obstacle | None:
        held = job.awaiting_user or [job.to_resume]
        if waiting := next(filter(None, map(self._cluster.tasks.get, held)), None):
            return Obstacle(waiting.name, {}, [], None, to_resume=job.id)
        for demand, keys in list(islice(job.parked.items(), MOST_DEMANDS)):
            if (task := self._last_parked(keys)) is None:
                del job.parked[demand]
                continue
            names, needs = tied_to(task), resources_of(task)
            pool = self._cluster.find_workers(names) if names else self._offers
            if not any(has_resources(task, worker) for worker in pool):
                most = {n: max((w.resources.get(n, 0) for w in pool), default=0) for n in needs}
                return Obstacle(task.name, needs, names, most if pool else None)
        return None

    def _last_parked(self, keys: dict[int, None]) -> Task | None:
        while keys:
            task = self._cluster.tasks.get(next(reversed(keys)))
            if task and task.state in (RESERVING, QUEUED) and task.worker is None:
                return task
            keys.popitem()
        return None

    @cached_property
    def _offers(self) -> list[Worker]:
        """One worker for each different set of resources."""
        workers = self._cluster.workers.values()
        return list({tuple(each.resources.items()): each for each in workers}.values())
