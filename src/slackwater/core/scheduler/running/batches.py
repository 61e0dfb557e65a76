"""Builds the records of a batch of tasks from its Submit."""

from __future__ import annotations

from collections.abc import Callable
from operator import attrgetter

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.scheduler.placement.gangs import Gangs
from slackwater.core.scheduler.placement.locality import mark_much_used
from slackwater.core.scheduler.placement.tuning import HOT_USES
from slackwater.core.scheduler.running.failures import Failures
from slackwater.core.scheduler.running.forgetting import Forgetting
from slackwater.core.scheduler.running.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.notes import note_reads
from slackwater.core.state.records import (
    NO_RESULT,
    Batch,
    Exchange,
    Group,
    Job,
    Result,
    Session,
    Task,
)
from slackwater.core.state.users import number_of
from slackwater.protocol.base import session_of
from slackwater.protocol.clients import Submit, TaskSpec
from slackwater.protocol.views import GroupReport

MOST_GROUPS = 1_000  # of one job; tasks with further names share one group


class _Results(dict[int, Result]):
    """Those that one batch takes. Most are found again here, with no call in Python."""

    def __init__(self, cluster: Cluster) -> None:
        self._find = cluster.result

    def __missing__(self, key: int) -> Result:
        if (result := self._find(key)) is None:
            raise KeyError(key)
        self[key] = result
        return result


class Batches:
    """Adds tasks to the graph, in the same way when they are submitted and after a restart."""

    def __init__(
        self,
        cluster: Cluster,
        facts: Facts,
        lifecycle: Lifecycle,
        failures: Failures,
        forgetting: Forgetting,
        gangs: Gangs,
    ) -> None:
        self._cluster = cluster
        self._facts = facts
        self._lifecycle = lifecycle
        self._failures = failures
        self._forgetting = forgetting
        self._gangs = gangs

    def add(
        self, session: Session, submit: Submit, batch: Batch, hold: Callable[[Result, bool], None]
    ) -> None:
        """`hold` is called for each key that the batch holds, with whether its end is wanted."""
        job, batch.user = self._job(session, submit), session.principal
        groups = [self._group(job, name) for name in submit.groups]
        tasks = self._insert(job, groups, submit.tasks, batch)
        for keys, wanted in ((submit.hold, False), (submit.want, True)):
            for result in filter(None, map(self._cluster.result, keys)):
                hold(result, wanted)
        note_reads(tasks)
        self._lifecycle.added(tasks)

    def _insert(
        self, job: Job, groups: list[Group], specs: list[TaskSpec], batch: Batch
    ) -> list[Task]:
        """Makes idle tasks. One that names a forgotten input fails.

        After a restart that is also so of a task that was saved, until the fact that says so is
        read.
        """
        cluster, results = self._cluster, _Results(self._cluster)
        find, tasks, shared, orphans = results.__getitem__, dict[int, Task](), set(), []
        for spec in specs:
            try:
                deps = tuple(map(find, spec.deps)) if spec.deps else ()
            except KeyError:
                deps = ()
                orphans.append(spec.key)
            key, group = spec.key, groups[spec.group]
            task = tasks[key] = cluster.tasks[key] = Task(
                *(key, spec.name, group, batch, deps, spec.payload, spec.steps, spec.options),
                NO_RESULT,
            )
            task.result = results[key] = Result(
                key, task, group, spec.uses, spec.literal is not None
            )
            if spec.sections:
                further = {
                    k: Result(k, task, group) for k in range(key + 1, key + len(spec.sections))
                }
                task.exchange = Exchange(spec.sections, [task.result, *further.values()])
                cluster.further_results.update(further)
            elif (literal := spec.literal) is not None:
                self._facts.assume(task.result, Fact.CHECKSUM, literal.checksum)
                data = spec.payload if literal.size <= INLINE_BYTES else None
                self._lifecycle.supply(task, literal.size, data)
            elif spec.options is not None and spec.options.gang:
                self._gangs.add(task)
            if spec.options is not None and spec.options.parent:
                cluster.offspring.setdefault(spec.options.parent, {})[task] = None
                job.session.parent = session_of(spec.options.parent)
            for dep in deps:
                dep.children += 1
                if dep.dependents is None:
                    dep.dependents = [task]
                else:
                    dep.dependents.append(task)
                    if dep.children >= HOT_USES or dep.uses >= HOT_USES:
                        shared.add(dep)
            group.live += 1
            group.last_key = max(key, group.last_key)
            job.received += spec.steps
        batch.live += len(tasks)
        batch.keys.extend(tasks)
        job.live += len(tasks)
        job.session.tasks += len(tasks)
        for key in orphans:
            self._failures.orphan(tasks[key])
        mark_much_used(cluster, sorted(shared, key=attrgetter("key")))
        return list(tasks.values())

    def drop(self, batch: Batch) -> None:
        """Forgets what is left of a batch that the journal has deleted, while recovering."""
        found = filter(None, map(self._cluster.tasks.get, batch.keys))
        for task in self._forgetting.drop([task for task in found if task.batch is batch]):
            if task.failure is None:
                self._failures.orphan(task)

    def _job(self, session: Session, submit: Submit) -> Job:
        if (job := session.jobs.get(submit.job)) is None:
            name, now = f"{session.number}-{submit.job}", self._cluster.now
            started = now - submit.age
            job = Job(name, submit.job, submit.job_name, session, started, submit.job_steps)
            job.ended = now
            session.jobs[submit.job] = self._cluster.jobs[name] = job
        return job

    def _group(self, job: Job, name: str) -> Group:
        if name not in job.groups and len(job.groups) >= MOST_GROUPS:
            name = "other"
        if (group := job.groups.get(name)) is None:
            latest = job.session.latest_groups
            group = Group(job, job.session, GroupReport(name), number_of(f"{job.id} {name}"))
            job.groups[name] = self._cluster.groups[group.number] = group
            if earlier := latest.pop(name, None):
                group.seconds, group.size = earlier.seconds, earlier.size
                group.needs, group.writes_inputs = earlier.needs, earlier.writes_inputs
            latest[name] = group
            if len(latest) > MOST_GROUPS:
                del latest[next(iter(latest))]
        return group
