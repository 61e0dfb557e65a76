"""Keeps an original that returns from being used while its task is half way through a new run."""

from __future__ import annotations

from collections import Counter

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import FAILED, MISSING, Task, Worker

RERUN_SECONDS = 60.0  # for which an original waits, beside `allowance`
RERUN_TIMES = 10
UNTIMED_SECONDS = 60.0  # taken as the usual time of tasks that last finished before a restart


def allowance(task: Task) -> float:
    """Seconds past which a second run is taken to be one that may never end."""
    return RERUN_TIMES * (task.group.longest or UNTIMED_SECONDS)


class Reruns:
    """A task that has finished once may write its files again when its result is lost. They are
    whole only when a run has got to its end, so until then the original is kept but not ready.

    A second run may also never end, as when it waits for what the first took from a queue. So the
    original is used after all once the run has had several times as long as such tasks take.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._sent: Counter[Task] = Counter()  # runs since it last finished, that may have begun
        self._originals: dict[Task, float] = {}  # that are back: until when each is held up

    def sent(self, task: Task) -> None:
        if task.result.checksum:
            self._sent[task] += 1

    def handed_back(self, task: Task) -> None:
        """Its latest run had not begun."""
        if self._sent[task] > 1:
            self._sent[task] -= 1
        else:
            self._sent.pop(task, None)

    def end(self, task: Task) -> None:
        """It has finished, or is forgotten."""
        if self._sent or self._originals:
            self._sent.pop(task, None)
            self._originals.pop(task, None)

    def is_unfinished(self, task: Task) -> bool:
        return task in self._sent

    def holds_up(self, task: Task, worker: Worker) -> bool:
        """Whether a copy that this worker has come back with must wait for a later run."""
        is_later = task in self._sent and task.sent_to != worker.process
        if not is_later or task.state in (MISSING, FAILED):
            return False
        self._originals.setdefault(task, self._cluster.now + RERUN_SECONDS + allowance(task))
        return True

    def has_original(self, task: Task) -> bool:
        return task in self._originals and bool(task.result.holders)

    def overdue(self) -> list[Task]:
        """The tasks whose originals are to be used now. Only a ready one can leave its worker."""
        now = self._cluster.now
        due = [
            task
            for task, until in self._originals.items()
            if until < now or any(each.retiring for each in task.result.holders or ())
        ]
        for task in due:
            del self._originals[task]
        return [task for task in due if task.active and task.result.holders]
