"""Builds the records of a batch of tasks from its Submit."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from operator import attrgetter
from traceback import format_exc

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.scheduler.placement.locality import mark_much_used
from slackwater.core.scheduler.placement.tuning import HOT_USES
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.forgetting import Forgetting
from slackwater.core.scheduler.tasks.gangs import Gangs
from slackwater.core.scheduler.tasks.guests import send_to_elder
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.notes import MUCH_READ, note_reads
from slackwater.core.state.records import (
    Batch,
    Exchange,
    Group,
    Job,
    Result,
    Session,
    Task,
    further_result,
    make_task,
)
from slackwater.core.state.specs import Specs, lean, make_tasks
from slackwater.core.state.users import number_of
from slackwater.protocol.base import session_of
from slackwater.protocol.clients import Options, Submit, TaskSpec
from slackwater.protocol.views import GroupReport

MOST_GROUPS = 1_000  # of one job; tasks with further names share one group


def _shared_inputs(tasks: list[Task]) -> dict[Result, None]:
    many = min(HOT_USES, MUCH_READ)
    return {e: None for task in tasks for e in task.deps if e.reads >= many or e.uses >= many}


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
        self, session: Session, specs: Specs, batch: Batch, hold: Callable[[list[int], bool], None]
    ) -> None:
        """`hold` is given the keys that the batch holds, and whether their ends are wanted."""
        submit, batch.keys = specs.submit, specs.keys
        job, batch.user = self._job(session, submit), session.principal
        groups = [self._group(job, name) for name in submit.groups]
        tasks, orphans = list[Task](), list[Task]()
        with self.containing(batch):
            tasks, orphans = self._insert(job, groups, specs, batch)
        shared = _shared_inputs(tasks)
        if batch.fault:
            tasks = [self._stand_in(spec, groups[spec.group], batch) for spec in specs.decoded()]
        batch.live += len(tasks)
        job.live += len(tasks)
        session.tasks += len(tasks)
        for task in orphans:
            self._failures.orphan(task)
        much_used = (r for r in shared if r.children > 1 and max(r.children, r.uses) >= HOT_USES)
        mark_much_used(self._cluster, sorted(much_used, key=attrgetter("key")))
        hold(submit.hold, False)
        hold(submit.want, True)
        note_reads(shared)
        self._lifecycle.added(tasks)

    @contextmanager
    def containing(self, batch: Batch) -> Iterator[None]:
        """A fault in making its records fails only its tasks. Its rows stay, for a later start."""
        try:
            yield
        except MemoryError:
            raise
        except Exception as error:
            if not batch.fault:
                self._cluster.warnings.append(f"batch {batch.key} is set aside: {format_exc()}")
                batch.fault = repr(error)

    def _stand_in(self, spec: TaskSpec, group: Group, batch: Batch) -> Task:
        """It can't run, but keeps its copies in use and its inputs on record."""
        cluster = self._cluster
        if (task := cluster.tasks.get(spec.key)) is None:
            task = cluster.tasks[spec.key] = make_task(
                spec.key, spec.name, group, batch, (), spec.payload, spec.options
            )
            task.result.literal = spec.literal is not None
            group.live += 1
            for dep in cluster.results(spec.deps):
                dep.mentions += 1
        if not (task.exchange or task.result.ready):
            self._set_up(task, spec)
        return task

    def _insert(
        self, job: Job, groups: list[Group], specs: Specs, batch: Batch
    ) -> tuple[list[Task], list[Task]]:
        """Makes idle tasks. Returns them, and their orphans.

        An orphan names a forgotten input. After a restart that is also so of a task that was
        saved, until the fact that says so is read.
        """
        known, further = self._cluster.tasks, self._cluster.further_results
        tasks, orphans, patterns = list[Task](), list[Task](), dict[Group, bytes]()
        options, steps = None, 0
        for piece, spec in specs.pieces():
            if spec is not None and spec.options is not None:
                options = lean(spec.options)
            made, lacking = make_tasks(piece, options, groups, batch, known, further, patterns)
            tasks += made
            orphans += lacking
            for task in made:  # first, so that whatever is listed is counted even after a fault
                group = task.group
                group.live += 1
                if task.key > group.last_key:
                    group.last_key = task.key
                steps += task.steps
            if spec is not None:
                made[0].result.literal = spec.literal is not None
                self._set_up(made[0], spec)
            if options is not None and (options.gang or options.parent or options.submitter):
                job.submitter = options.submitter or options.parent
                for task in made:
                    if task.options is not None:
                        self._relate(task, options)
        job.received += steps
        return tasks, orphans

    def _set_up(self, task: Task, spec: TaskSpec) -> None:
        """The rest of making an exchange or a literal."""
        if spec.sections:
            keys = range(task.key + 1, task.key + len(spec.sections))
            further = {key: further_result(key, task) for key in keys}
            task.exchange = Exchange(spec.sections, [task.result, *further.values()])
            self._cluster.further_results.update(further)
        elif (literal := spec.literal) is not None:
            self._facts.assume(task.result, Fact.CHECKSUM, literal.checksum)
            data = spec.payload if literal.size <= INLINE_BYTES else None
            self._lifecycle.supply(task, literal.size, data)

    def _relate(self, task: Task, options: Options) -> None:
        """The rest of making a rank, or a task's child."""
        if options.gang and not (task.exchange or task.result.literal):
            self._gangs.add(task)
        if options.parent:
            self._cluster.offspring.setdefault(options.parent, {})[task] = None
            task.group.session.parent = session_of(options.parent)
            if self._cluster.guests:
                send_to_elder(self._cluster, task)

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
            others = [e for e in self._cluster.submitters.items() if e[0] != session.number]
            self._cluster.submitters = dict([*others[-1:], (session.number, now)])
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
