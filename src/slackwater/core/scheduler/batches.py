"""Builds the records of a batch of tasks from its Submit."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import chain
from operator import attrgetter

from msgspec.msgpack import Decoder

from slackwater.config.limits import INLINE_BYTES, MOST_MEMBERS
from slackwater.core.scheduler.failures import Failures
from slackwater.core.scheduler.forgetting import Forgetting
from slackwater.core.scheduler.gangs import Gangs
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement.locality import mark_much_used
from slackwater.core.scheduler.placement.tuning import HOT_USES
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
    Tile,
)
from slackwater.core.state.users import number_of
from slackwater.protocol.clients import Roster, Submit, TaskSpec
from slackwater.protocol.views import GroupReport

MOST_GROUPS = 1_000  # of one job; tasks with further names share one group

_decode_roster = lru_cache(maxsize=64)(Decoder(Roster).decode)


class _Results(dict[int, Result]):
    """Those that one batch takes. Most are found again here, with no call in Python."""

    def __init__(self, cluster: Cluster) -> None:
        self._find = cluster.result

    def __missing__(self, key: int) -> Result:
        if (result := self._find(key)) is None:
            raise KeyError(key)
        self[key] = result
        return result


def roster_of(tile: Tile) -> Roster:
    return _decode_roster(tile.roster)


def sources_of(key: int, tile: Tile | None) -> list[int]:
    """The keys that a task's members take, once for each member."""
    assert tile is not None
    roster, start = roster_of(tile), key - tile.first
    places = chain.from_iterable(roster.takes[start : start + tile.members])
    return [roster.sources[place] for place in places]


def inputs_of(key: int, tile: Tile, cluster: Cluster) -> tuple[Result, ...]:
    """The results that have what a tile's members take from outside it. Raises KeyError."""
    sources = dict.fromkeys(sources_of(key, tile))
    found = [covering(each, cluster) for each in sources if not key <= each < key + tile.members]
    if None in found:
        raise KeyError(key)
    return tuple(dict.fromkeys(filter(None, found)))


def covering(key: int, cluster: Cluster) -> Result | None:
    """A member's own result, or the bundle of the tile that it is in."""
    if result := cluster.result(key):
        return result
    task = cluster.tasks.nearest(key, MOST_MEMBERS)
    return task.result if task and key < task.key + task.members else None


def _inputs_of_new(spec: TaskSpec, tile: Tile, cluster: Cluster) -> tuple[Result, ...]:
    """The client has listed them, but it doesn't know which tiles have been cut."""
    deps = tuple(filter(None, map(cluster.result, spec.deps)))
    is_cut = any((each := dep.task.tile) and each.members < each.count for dep in deps)
    is_listed = spec.members and len(deps) == len(spec.deps) and not is_cut
    return deps if is_listed else inputs_of(spec.key, tile, cluster)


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
        job, batch.format = self._job(session, submit), submit.format
        groups = [self.group(job, name) for name in submit.groups]
        tiles = [
            Tile(spec.key, spec.members, spec.members, spec.roster) if spec.members else None
            for spec in submit.tasks
        ]
        tasks = self.insert(job, groups, submit.tasks, batch, tiles)
        for keys, wanted in ((submit.hold, False), (submit.want, True)):
            for result in filter(None, map(self._cluster.result, keys)):
                hold(result, wanted)
        note_reads(tasks)
        self._lifecycle.added(tasks)

    def insert(
        self,
        job: Job,
        groups: list[Group],
        specs: list[TaskSpec],
        batch: Batch,
        tiles: Sequence[Tile | None],
    ) -> list[Task]:
        """Makes idle tasks. One that names a forgotten input fails.

        After a restart that is also so of a task that was saved, until the fact that says so is
        read.
        """
        cluster, results = self._cluster, _Results(self._cluster)
        find, tasks, shared, orphans = results.__getitem__, dict[int, Task](), set(), []
        for spec, tile in zip(specs, tiles, strict=True):
            try:
                if tile is None:
                    deps = tuple(map(find, spec.deps)) if spec.deps else ()
                else:
                    deps = _inputs_of_new(spec, tile, cluster)
            except KeyError:
                deps = ()
                orphans.append(spec.key)
            key, group = spec.key, groups[spec.group]
            task = tasks[key] = cluster.tasks[key] = Task(
                *(key, spec.name, group, batch, deps, spec.payload, spec.steps, spec.options),
                *(NO_RESULT, tile),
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

    def group(self, job: Job, name: str) -> Group:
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
