"""Tells a run that an earlier scheduler began from one that followed its inputs' latest runs.

A task whose finish was lost in a crash runs again, and may undo what its followers did. It may
return the same as before, so checksums can't show that. Runs' numbers can, since each scheduler's
are greater than its predecessors'.
"""

from __future__ import annotations

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Task
from slackwater.protocol.tasks import Done


class Precedence:
    """Only a run whose result is small or marked counts as able to undo another."""

    def __init__(self, cluster: Cluster, facts: Facts) -> None:
        self._cluster = cluster
        self._facts = facts
        self._reported: dict[tuple[int, int], int] = {}  # the latest run, by key and checksum
        self._undoing: dict[int, int] = {}  # the latest of those that may have undone, by key
        self._floors: dict[int, int] = {}  # as worked out since the last report
        self._overtaken: set[tuple[int, int]] = set()  # keys and runs of given-up workers

    def heard(self, reports: list[Done], was_given_up: bool) -> None:
        """Of runs whose ends are not on record. If an earlier scheduler gave their worker up, it
        may have begun second runs, of which nobody is left to tell."""
        self._floors.clear()
        for done in reports:
            made = done.key, done.checksum
            self._reported[made] = max(done.run, self._reported.get(made, 0))
            if _may_undo(done):
                self._undoing[done.key] = max(done.run, self._undoing.get(done.key, 0))
                if was_given_up:
                    self._overtaken.add((done.key, done.run))

    def forget_reports(self) -> None:
        for notes in (self._reported, self._undoing, self._floors, self._overtaken):
            notes.clear()

    def finished(self, task: Task, done: Done) -> None:
        """Of a task that an earlier scheduler had too. Goes in the same write as its checksum."""
        is_known = task.result.kept or task.has_effect or task.key in self._cluster.finishing_runs
        if _may_undo(done) and not (is_known or task.is_repeatable):
            self._facts.record(task.result, Fact.RUN, max(done.run, self._undoing.get(task.key, 0)))

    def is_result_void(self, task: Task, checksum: int) -> bool:
        return self.is_void(task, self._reported.get((task.key, checksum), 0))

    def is_void(self, task: Task, run: int) -> bool:
        """Whether an earlier scheduler began this run before one of a task that it follows, or
        may have begun the same task again."""
        if not run or task.sent_to is not None or task.result.checksum:
            return False
        if (task.key, run) in self._overtaken and not (task.is_once or task.is_repeatable):
            return True
        return bool(self._undoing or self._cluster.finishing_runs) and run < self._floor(task)

    def _run_of(self, task: Task) -> int:
        reported = 0 if task.is_repeatable else self._undoing.get(task.key, 0)
        return self._cluster.finishing_runs.get(task.key, reported)

    def _floor(self, task: Task) -> int:
        """The latest run of those that it follows, looking no further back than kept results."""
        floors, stack = self._floors, [task]
        while stack:
            if (top := stack[-1]).key in floors:
                stack.pop()
                continue
            large = [dep.task for dep in top.deps if not dep.kept]
            if unknown := [each for each in large if each.key not in floors]:
                stack += unknown
            else:
                runs = (self._run_of(dep.task) for dep in top.deps)
                floors[top.key] = max([0, *runs, *(floors[each.key] for each in large)])
        return floors[task.key]


def _may_undo(done: Done) -> bool:
    return done.had_effect or (done.data is not None and not done.stays)
