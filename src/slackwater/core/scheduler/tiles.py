"""Cuts tiles: a tile keeps its first members, and each of the others becomes a task.

A tile costs the scheduler what one task does, for as long as nothing needs its members told apart.
It is cut when one fails or is no longer needed, when an input fails, when its results are large or
its inputs far apart, and when it holds up work that others could do. To *open* a tile is to cut it
down to one member before it runs. A tile that has finished once is opened only if it would
otherwise fail: each member then has its own generation, and only those that are needed run again.
"""

from __future__ import annotations

from array import array
from collections import Counter
from collections.abc import Callable
from itertools import chain, islice

from msgspec.structs import replace

from slackwater.config.limits import TILE_SHARE
from slackwater.core.scheduler.batches import Batches, covering, inputs_of, roster_of, sources_of
from slackwater.core.scheduler.chores import Chore, some_of
from slackwater.core.scheduler.generations import derived_from
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.transitions import Transitions
from slackwater.core.scheduler.tuning import (
    FEW_INPUTS,
    MOSTLY_LOCAL,
    OPENED_AT_ONCE,
    OVERDUE_SECONDS,
    OVERDUE_SECONDS_A_WORKER,
    OVERDUE_TIMES,
    UNSUITED_TILES,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import RUNNING, Job, Result, Session, Task, Tile, Worker
from slackwater.protocol.base import Cause, Failure, basis_of
from slackwater.protocol.clients import TaskSpec

OPEN = 0  # in place of the number of members that a tile keeps


class Tiles:
    hold: Callable[[Session, Result, bool], None]

    def __init__(
        self,
        cluster: Cluster,
        facts: Facts,
        states: Transitions,
        lifecycle: Lifecycle,
        batches: Batches,
    ) -> None:
        self._cluster = cluster
        self._facts = facts
        self._states = states
        self._lifecycle = lifecycle
        self._batches = batches
        self._running_since: dict[Task, float] = {}  # noted only while slots are idle

    def cut(self, task: Task, members: int) -> None:
        self._facts.note(task.result, Fact.CUT, members)
        self.apply(task, members)

    def open(self, task: Task) -> None:
        delivered = self._delivered_members(task) if task.result.delivered else []
        self.cut(task, OPEN)
        for result in filter(None, map(self._cluster.result, delivered)):
            self._facts.deliver(result)

    def spares(self, task: Task, failure: Failure) -> bool:
        """Opens the tiles whose other members a task's failure would take with it, if any."""
        if _may_open(task):
            self.open(task)
            return True
        derived = derived_from(task.result) if failure.cause is Cause.DIVERGED else ()
        if not (tiles := [each for each in derived if _may_open(each) and each.made]):
            return False
        for each in tiles:
            self.open(each)
        self._lifecycle.requeue(task)
        return True

    def learn_cut(self, task: Task, basis: int) -> bool:
        """Finds from a result's basis a cut that a lost link or a restart has missed."""
        if (tile := task.tile) is None or task.made or task.failure is not None:
            return False
        checksums = [dep.checksum for dep in task.deps]
        if kept := [n for n in range(1, tile.members) if basis_of(checksums, n) == basis]:
            self.cut(task, kept[0])
            return True
        own = inputs_of(task.key, replace(tile, members=1), self._cluster)
        is_other = own != task.deps or tile.members > 1
        if was_opened := is_other and basis_of([dep.checksum for dep in own], 1) == basis:
            self.open(task)
        return was_opened

    def find_member(self, key: int) -> Task | None:
        """The task of this key. If a tile has it as a later member, it must have been cut."""
        if (bundle := covering(key, self._cluster)) and bundle.key < key and bundle.task.may_cut:
            self.cut(bundle.task, key - bundle.key)
        return self._cluster.tasks.get(key)

    def apply(self, task: Task, members: int) -> None:
        """Used as a cut is journalled and as it is read back."""
        tile = task.tile
        assert tile is not None
        roster, job, kept = roster_of(tile), task.group.job, max(members, 1)
        checksums = array("q", tile.checksums)
        if task.made:
            self._lifecycle.undo(task)
            self._facts.assume(task.result, Fact.CHECKSUM, 0)
            task.result.delivered = 0
        others, tile.members = range(kept, tile.members), kept
        steps = sum(roster.steps[:kept])
        job.received -= task.steps - steps
        task.steps, task.result.uses = steps, roster.uses[0] if kept == 1 else 0
        users = [each for each in task.result.dependents or () if each.deps]
        if members == OPEN:
            self._connect(task, roster.groups[0])
        specs = [
            TaskSpec(
                *(task.key + at, roster.names[at], index, [], task.payload),
                *(roster.uses[at], roster.steps[at], task.options),
            )
            for index, at in enumerate(others)
        ]
        groups = [self._batches.group(job, roster.groups[at]) for at in others]
        views = [Tile(task.key, tile.count, 1, tile.roster) for _ in others]
        parts = self._batches.insert(job, groups, specs, task.batch, views)
        for part, checksum in zip([task, *parts], checksums, strict=False):
            self._facts.assume(part.result, Fact.CHECKSUM, checksum)
        if task.key in job.session.held:  # for batches that are yet to come
            taken = Counter(roster.sources[at] for at in chain.from_iterable(roster.takes))
            for part in parts:
                if taken[part.key] < part.result.uses:
                    self.hold(job.session, part.result, False)
        for user in users:
            self._connect(user)
        self._lifecycle.added([task, *parts])

    def reshapes(self, task: Task, worker: Worker) -> bool:
        """Whether a tile that is about to be sent has been changed, and so must start over."""
        tile, is_unsuited = task.tile, task.group.job.is_unsuited
        assert tile is not None
        if task.may_cut and (is_unsuited or task.reserves or _has_awkward_inputs(task, worker)):
            self.open(task)  # its members are better off apart
            return True
        # One that was cut as it ran kept all its inputs, which that run's basis names.
        was_cut = task.key == tile.first and tile.members < tile.count
        if is_trimmed := was_cut and task.deps != inputs_of(task.key, tile, self._cluster):
            self._connect(task)
        return is_trimmed

    def unsuited(self, task: Task) -> None:
        """Its results were too large to keep together, or could not be stored."""
        job = task.group.job
        job.unsuited_tiles += 1
        is_common = job.unsuited_tiles * task.steps >= task.group.report.tasks // 4
        if is_common and job.unsuited_tiles >= UNSUITED_TILES and not job.is_unsuited:
            job.is_unsuited = True
            self._lifecycle.chores.start(self._open_all(job))

    def advance(self) -> None:
        """Once all that is unneeded has gone, cuts the tiles that have lost only some users."""
        if self._states.doubted and not self._lifecycle.is_letting_go:
            for task in some_of(self._states.doubted):
                self._take_apart(task)

    def cycle(self, idle_workers: int) -> None:
        """While workers are idle, asks for the tails of tiles that are taking a while."""
        since, self._running_since, now = self._running_since, {}, self._cluster.now
        longest = OVERDUE_SECONDS + OVERDUE_SECONDS_A_WORKER * len(self._cluster.workers)
        for worker in self._cluster.workers.values() if idle_workers else ():
            for task in islice(worker.assigned.values(), worker.slots):
                if not task.may_cut:
                    continue
                self._running_since[task] = began = since.get(task, now)
                overdue = min(OVERDUE_TIMES * task.group.seconds, longest)
                if idle_workers > 0 and now - began > overdue:
                    self._states.recall(task, stop=False)
                    idle_workers -= 1

    def _delivered_members(self, task: Task) -> list[int]:
        """Those with a user that has been forgotten, and so may be why the tile is delivered."""
        assert task.tile is not None
        users = [each for each in task.result.dependents or () if each.deps]
        taken = Counter(key for each in [task, *users] for key in sources_of(each.key, each.tile))
        uses = enumerate(roster_of(task.tile).uses[: task.members], task.key)
        return [key for key, count in uses if taken[key] < count]

    def _connect(self, task: Task, group: str | None = None) -> None:
        """Gives a task the inputs that now have its sources, and an opened one its own group."""
        assert task.tile is not None
        if task.active:
            self._states.idle(task)
        if group is not None:
            task.group.live -= 1
            task.group = task.result.group = self._batches.group(task.group.job, group)
            task.group.live += 1
            task.group.last_key = max(task.group.last_key, task.key)
        try:
            before, task.deps = task.deps, inputs_of(task.key, task.tile, self._cluster)
        except KeyError:  # as the journal is read back: it has been forgotten, with an input
            return
        if group is not None and task.failure is not None:  # that input was another member's
            self._facts.assume(task.result, Fact.CLEARED, 1)
        for dep in before:
            if dep not in task.deps and dep.dependents:
                dep.children -= 1
                dep.dependents.remove(task)
                self._states.unneeded.append(dep)
        for dep in task.deps:
            if dep not in before:
                dep.children += 1
                dep.dependents = dep.dependents or []
                dep.dependents.append(task)
        if group is None:
            self._lifecycle.activate(task.result)

    def _take_apart(self, task: Task) -> None:
        if task.may_cut and task.state == RUNNING:
            self._states.recall(task, stop=False)
        elif task.may_cut and task.active:
            self.open(task)

    def _open_all(self, job: Job) -> Chore:
        for tasks in self._cluster.tasks.pages():
            tiles = [task for task in tasks if task.may_cut and task.group.job is job]
            for start in range(0, len(tiles) or 1, OPENED_AT_ONCE):
                for task in tiles[start : start + OPENED_AT_ONCE]:
                    self._take_apart(task)
                yield


def _may_open(task: Task) -> bool:
    """Not if something was made from its bytes, and its members' checksums have been missed."""
    tile = task.tile
    return bool(tile and tile.members > 1 and (tile.checksums or not task.result.checksum))


def _has_awkward_inputs(task: Task, worker: Worker) -> bool:
    """Whether they are too large to have in memory together, or mostly on different workers."""
    inputs = [dep for dep in task.deps if dep.holders and not dep.hot and dep.data is None]
    size = sum(dep.size for dep in inputs)
    budget = worker.memory_limit // worker.slots // TILE_SHARE
    if len(inputs) <= FEW_INPUTS or size < budget // 8:
        return False
    held = Counter[Worker]()
    for dep in inputs:
        held[next(iter(dep.holders or ()))] += dep.size
    return size > 2 * FEW_INPUTS * budget or max(held.values()) < MOSTLY_LOCAL * size
