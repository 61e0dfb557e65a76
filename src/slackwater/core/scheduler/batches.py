"""Builds the records of a batch of tasks from its Submit."""

from __future__ import annotations

from array import array
from collections.abc import Callable

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement import HOT_USES
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import DONE, Batch, Group, Job, Result, Session, Task
from slackwater.protocol.clients import Submit
from slackwater.protocol.views import GroupReport

MOST_GROUPS = 1_000  # of one job; tasks with further names share one group


class _NewTasks(dict[int, Task]):
    """One batch's tasks. Most inputs are among them, and are found with no call in Python."""

    def __init__(self, earlier: KeyMap[Task]) -> None:
        self._earlier = earlier

    def __missing__(self, key: int) -> Task:
        return self._earlier[key]


class Batches:
    """Adds tasks to the graph, in the same way when they are submitted and after a restart."""

    def __init__(self, cluster: Cluster, history: History, lifecycle: Lifecycle) -> None:
        self._cluster = cluster
        self._history = history
        self._lifecycle = lifecycle

    def add(
        self, session: Session, submit: Submit, batch: Batch, hold: Callable[[Result, bool], None]
    ) -> bool:
        """False if some tasks were left out, because an input of theirs is forgotten."""
        cluster, new = self._cluster, _NewTasks(self._cluster.tasks)
        job = self._job(session, submit)
        groups = [self._group(job, name) for name in submit.groups]
        hot_uses = max(HOT_USES, 4 * len(cluster.workers))
        find, shared = new.__getitem__, set()
        for spec in submit.tasks:
            try:
                deps = tuple(map(find, spec.deps)) if spec.deps else ()
            except KeyError:
                continue
            group = groups[spec.group]
            task = new[spec.key] = Task(
                spec.key,
                spec.name,
                group,
                batch,
                deps,
                spec.payload,
                spec.uses,
                spec.steps,
                spec.options,
            )
            if spec.divided:
                task.divided = True
            for dep in deps:
                dep.children += 1
                if dep.dependents is None:
                    dep.dependents = [task]
                else:
                    dep.dependents.append(task)
                    if dep.children >= HOT_USES or dep.uses >= HOT_USES:
                        shared.add(dep)
            if spec.literal is not None:
                task.literal, task.state = True, DONE
                task.size, task.checksum = spec.literal.size, spec.literal.checksum
                task.data = spec.payload if task.size <= INLINE_BYTES else None
                job.finished += spec.steps
            group.live += 1
            group.last_key = spec.key
            job.received += spec.steps
        cluster.tasks.add_all(new)
        added = new.values()
        batch.live, batch.keys = len(added), array("q", new)
        job.live += len(added)
        session.tasks += len(added)
        if not added:
            self._history.emptied(batch)
        for keys, wanted in ((submit.hold, False), (submit.want, True)):
            for result in filter(None, map(cluster.result, keys)):
                hold(result, wanted)
        # In order, so that they are queued in order, and then by need alone.
        for task in added:
            if task.refs:
                self._lifecycle.activate(task)
        self._lifecycle.unneeded.extend([task for task in added if not task.refs])
        for dep in sorted(shared, key=lambda each: each.key):
            # Partitions that many rounds read are not hot: their tasks should stay with them.
            uses = max(dep.uses, dep.refs)
            if dep.literal or uses >= max(hot_uses, 16 * dep.group.live):
                cluster.mark_hot(dep)
        return len(added) == len(submit.tasks)

    def drop(self, batch: Batch) -> None:
        """Forgets what is left of a batch that the journal has deleted, while recovering."""
        self._lifecycle.drop(
            [
                task
                for key in batch.keys
                if (task := self._cluster.tasks.get(key)) and task.batch is batch
            ]
        )

    def _job(self, session: Session, submit: Submit) -> Job:
        if (job := session.jobs.get(submit.job)) is None:
            name, now = f"{session.number}-{submit.job}", self._cluster.now
            job = Job(name, submit.job, submit.job_name, session, now, submit.job_steps, ended=now)
            session.jobs[submit.job] = self._cluster.jobs[name] = job
        return job

    def _group(self, job: Job, name: str) -> Group:
        if name not in job.groups and len(job.groups) >= MOST_GROUPS:
            name = "other"
        if (group := job.groups.get(name)) is None:
            latest = job.session.latest_groups
            group = job.groups[name] = Group(job, job.session, GroupReport(name))
            if earlier := latest.pop(name, None):
                group.seconds, group.size = earlier.seconds, earlier.size
                group.scratch, group.writes_inputs = earlier.scratch, earlier.writes_inputs
            latest[name] = group
            if len(latest) > MOST_GROUPS:
                del latest[next(iter(latest))]
        return group
