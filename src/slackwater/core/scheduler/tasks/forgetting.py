"""Removes tasks from the graph once nothing could need them again."""

from __future__ import annotations

from collections import deque
from operator import attrgetter

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume, some_of
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Facts
from slackwater.core.state.records import FORGOTTEN, RUNNING, Result, Task

_CHECKSUM = attrgetter("checksum")


class Forgetting:
    """A task goes when its results have no holds and no dependents left, and no other result has
    a future for one of them in its value.

    What it has done can then no longer be redone. So if it is marked, or a user saw its result or
    was told that it finished, and may have kept what it wrote, its inputs count as delivered.
    """

    def __init__(self, cluster: Cluster, states: Transitions) -> None:
        self._cluster = cluster
        self._states = states
        self._facts = Facts(cluster)
        self.candidates: deque[Task] = deque()  # that may have lost their last reference
        self.contents: dict[Result, dict[Result, None]] = {}  # the futures in each result
        self._compacting: set[Result] = set()
        self._may_have_run: set[Task] = set()

    @property
    def may_advance(self) -> bool:
        """It keeps to the disk's pace, or others' results would wait behind large deletions.
        It also waits for a lineage to be marked, which a cut would have to finish at once."""
        if not self.candidates or self._cluster.built_on.unwalked:
            return False
        return self._cluster.history.takes_deletions

    def advance(self) -> None:
        history = self._cluster.history
        for task in some_of(self.candidates):
            if task.state in (RUNNING, FORGOTTEN) or task.referenced:
                continue
            self._forget(task)
            if not task.batch.live:
                history.emptied(task.batch)
                if not history.takes_deletions:
                    return

    def _forget(self, task: Task) -> None:
        result = task.result
        if result.holder_count:
            self._cluster.strike_all(result)
        if task.keeps_inputs:
            self._states.idle(task)
        if task.degree:
            if self._was_seen(task) and not task.is_incidental:
                for dep in task.deps:
                    self._facts.deliver(dep)
            self.cut(task)
        self._remove(task)

    def _was_seen(self, task: Task) -> bool:
        """Whether it is marked, or a user saw its result or was told that it finished."""
        if task.exchange is not None:
            return any(each.delivered for each in task.results)
        result = task.result
        if result.delivered or task.has_effect:
            return True
        return result.watched and (result.checksum != 0 or task in self._may_have_run)

    def mention(self, container: Result, result: Result) -> None:
        contents = self.contents.setdefault(container, {})
        if result not in contents:
            contents[result] = None
            result.mentions += 1

    def restarted(self, marked: list[Task]) -> None:
        """Notes the tasks whose end a user may have heard of just before it was written down."""
        for task in marked:
            if not task.made and task.result.watched and all(map(_CHECKSUM, task.deps)):
                self._may_have_run.add(task)

    def drop(self, tasks: list[Task]) -> list[Task]:
        """Forgets tasks that the journal no longer has, while recovering.

        Returns their other dependents, which lose their inputs, as they would at a restart.
        """
        self._cluster.built_on.walk()
        doomed = set(tasks)
        dependents = (each for t in tasks for r in t.results for each in r.dependents or ())
        orphans = list(dict.fromkeys(e for e in dependents if e.deps and e not in doomed))
        for task in (*tasks, *orphans):
            deps = task.deps
            task.clear_deps()
            for dep in deps:
                dep.children -= 1
                if dep.dependents and len(dep.dependents) > 2 * dep.children:
                    dep.dependents = [each for each in dep.dependents if each.deps]
        for task in tasks:
            self._remove(task)
        return orphans

    def cut(self, task: Task) -> None:
        """Takes a task's inputs from it. Their lists of dependents are compacted only lazily."""
        if (built_on := self._cluster.built_on).unwalked:
            built_on.before_cut(task)
        deps = task.deps
        task.clear_deps()  # first, as that is how a compaction knows it
        for dep in deps:
            dep.children = children = dep.children - 1
            if not children:
                self._throw_away(dep.take_dependents())
                if not (dep.refs or self._cluster.recovering):
                    self.candidates.append(dep.task)
            elif isinstance(listed := dep.dependents, list) and len(listed) > 16 * children + 64:
                self._states.chores.start(self._compact(dep, listed))

    def drop_waiters(self, result: Result) -> None:
        self._throw_away(result.take_waiters())

    def _remove(self, task: Task) -> None:
        self._states.forget(task)
        if task.result.literal:
            self._cluster.history.dead_literals.append(task.key)
        self._may_have_run.discard(task)
        for result in task.results:
            if result.waiters is not None:
                self.drop_waiters(result)
            result.watchers = None
        if task.result in self.contents:
            self._end_mentions(task.result)
        self._cluster.remove(task)

    def _end_mentions(self, container: Result) -> None:
        for result in self.contents.pop(container):
            result.mentions -= 1
            if not (result.refs or self._cluster.recovering):
                self.candidates.append(result.task)

    def _compact(self, result: Result, dependents: list[Task]) -> Chore:
        """Drops the forgotten and the saved from a list of dependents, which may grow meanwhile."""
        if result in self._compacting:
            return
        self._compacting.add(result)
        kept, start = [], 0
        while result.dependents is dependents:
            piece = dependents[start : start + chores.TASKS_AT_ONCE]
            kept += [each for each in piece if each.deps]
            start += len(piece)
            if start < len(dependents):
                yield
            else:
                result.dependents = kept
                self._throw_away(dependents)
        self._compacting.remove(result)

    def _throw_away(self, tasks: list[Task]) -> None:
        """A list may be the last to refer to millions of tasks, and freeing those takes long."""
        if len(tasks) > chores.TASKS_AT_ONCE:
            self._states.chores.pending.append(None for _ in consume(tasks))
