"""The order of a worker's queue."""

from __future__ import annotations

from bisect import bisect
from operator import attrgetter

from slackwater.core.worker.records import Task
from slackwater.protocol.base import COUNTER_BITS, session_of

MOST_OVERTAKEN = 4  # by urgent tasks, so that a stream of them starves no one
_RANK = attrgetter("rank")


class Queueing:
    """Sessions take turns as their tasks arrive; within one, the lower order goes first.

    Those of the latest turn are sorted at the end of the queue, and outrank all before them.
    So a task finds its place among them without looking at each.
    """

    def __init__(self, queue: list[Task]) -> None:
        self._queue = queue
        self._turn = 0
        self._whose: object = None

    def put_first(self, task: Task) -> None:
        task.rank = ()
        self._queue.insert(0, task)

    def add(self, task: Task) -> None:
        queue, run = self._queue, task.run
        if run.sets_up:
            self._whose = None
            return queue.insert(self._pass_others(task, sum(e.run.sets_up for e in queue)), task)
        if (whose := (run.key >> COUNTER_BITS, run.urgent, run.depth)) != self._whose:
            self._whose, self._turn = whose, self._turn + 1
        task.rank = rank = self._turn, -run.priority, run.key
        place = len(queue)
        if place and queue[-1].rank > rank:
            place = bisect(queue, rank, key=_RANK)
        if place and queue[place - 1].rank < (self._turn,):
            if (further := self._pass_others(task, place)) < place:
                task.rank = ()
            place = further
        queue.insert(place, task)

    def _pass_others(self, task: Task, place: int) -> int:
        queue, run = self._queue, task.run
        while place and not queue[place - 1].run.sets_up:
            ahead = queue[place - 1]
            other = ahead.run
            haste, others_haste = (run.urgent, run.depth), (other.urgent, other.depth)
            if haste > others_haste:
                if ahead.overtaken >= MOST_OVERTAKEN:
                    break
                ahead.overtaken += 1
            earlier = (other.priority, run.key) < (run.priority, other.key)
            sooner = earlier and session_of(other.key) == session_of(run.key)
            if not (haste > others_haste or (sooner and haste == others_haste)):
                break
            place -= 1
        return place
