"""Fails tasks that share a random generator, rather than let them all draw the same numbers."""

from __future__ import annotations

from collections import OrderedDict

from slackwater.core.state.records import Task
from slackwater.protocol.base import Cause, Failure, session_of
from slackwater.protocol.tasks import same_numbers

MOST_REMEMBERED = 65_536


class Draws:
    def __init__(self) -> None:
        self._first: OrderedDict[tuple[int, int], str] = OrderedDict()  # by session and mark

    def note(self, task: Task, drew: dict[int, str]) -> Failure | None:
        """Steps of one name are one task, however often it is run."""
        for mark, name in drew.items():
            earlier = self._first.setdefault((session_of(task.key), mark), name)
            if len(self._first) > MOST_REMEMBERED:
                self._first.popitem(last=False)
            if earlier != name and not task.made:
                return Failure(Cause.REFUSED, same_numbers(name, earlier), task=name)
        return None
