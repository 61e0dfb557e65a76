"""Fails tasks that share a random generator, rather than let them all draw the same numbers."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterable, Iterator

from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Task
from slackwater.core.state.stored import Shelf
from slackwater.core.state.users import number_of
from slackwater.protocol.base import Cause, Failure, same_numbers, session_of
from slackwater.protocol.workers import Drawn

MOST_REMEMBERED = 65_536


class Draws:
    """Each mark has a row in the journal, which outlasts its task."""

    def __init__(self, cluster: Cluster, facts: Facts, failures: Failures) -> None:
        self._cluster = cluster
        self._facts = facts
        self._failures = failures
        self._first: OrderedDict[int, str] = OrderedDict()  # by row
        self._postponed: list[Drawn] = []

    def note(self, task: Task, drew: dict[int, str]) -> Failure | None:
        """Steps of one name are one task, however often it is run."""
        for mark, name in drew.items():
            if (row := number_of(f"{session_of(task.key)} {mark}")) not in self._first:
                self._store(row, name)
            if len(self._first) > MOST_REMEMBERED:
                self._store(next(iter(self._first)), None)
            if (earlier := self._first[row]) != name and not task.made:
                return Failure(Cause.REFUSED, same_numbers(name, earlier), task=name)
        return None

    def heard_late(self, drawn: list[Drawn]) -> None:
        """Of runs that ended out of the scheduler's sight. Comes before their copies are judged."""
        if self._cluster.recovering:
            self._postponed += drawn
            return
        for task, failure in self._refusals(drawn):
            if task.active:
                self._failures.fail(task, failure)

    def settle(self) -> set[int]:
        """At the end of recovery. Returns the keys of the tasks that fail."""
        postponed, self._postponed = self._postponed, []
        refused = set()
        for task, failure in self._refusals(postponed):
            self._facts.record(task.result, Fact.FAILED, failure)
            refused.add(task.key)
        return refused

    def apply(self, row: int, name: str | None) -> None:
        if name is None:
            self._first.pop(row, None)
        else:
            self._first[row] = name

    def _refusals(self, drawn: Iterable[Drawn]) -> Iterator[tuple[Task, Failure]]:
        for key, drew in drawn:
            task = self._cluster.tasks.get(key)
            if task and task.failure is None and (failure := self.note(task, drew)):
                yield task, failure

    def _store(self, row: int, name: str | None) -> None:
        self._cluster.history.replace(Shelf.DRAW, row, name)
        self.apply(row, name)
