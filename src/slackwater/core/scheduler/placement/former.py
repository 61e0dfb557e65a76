"""The calls that the rest of the scheduler still makes, until it has moved to `Placement`'s own."""

from __future__ import annotations

from collections import deque

from slackwater.core.scheduler.placement import dispatch
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, WAITING, Task, Worker
from slackwater.protocol.workers import Recall


class Placement(dispatch.Placement):
    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        super().__init__(cluster, by_memory)
        self.unchecked: deque[Task] = deque()
        self._lanes.sessions = ()  # type: ignore[attr-defined]

    @property
    def hungry(self) -> dict[Worker, None]:
        return {None: None} if self.busy else {}  # type: ignore[dict-item]

    @property
    def _active_sessions(self) -> bool:
        return self.in_use

    def tied(self) -> list[tuple[Task, list[Worker]]]:
        return self.parked()

    def spread_idle(self) -> None:
        self.tick()

    def place(self, tasks: list[Task]) -> None:
        self.add(tasks)

    def assign(self, task: Task, worker: Worker) -> None:
        self.adopt(task, worker)
        task.state = RUNNING

    def unassign(self, task: Task, worker: Worker) -> None:
        self.remove(task)
        task.state = WAITING

    def stop(self, task: Task) -> None:
        assert task.worker is not None
        self._cluster.tell(task.worker, Recall([task.key], stop=True))
        self.unassign(task, task.worker)

    def requeue(self, task: Task) -> None:
        task.state, task.worker, task.unchecked = WAITING, None, len(task.deps)
        self.unchecked.append(task)

    def closed(self, worker: Worker) -> list[Task]:
        for task in super().closed(worker):
            self.requeue(task)
        return []

    def dispatch(self) -> None:
        from slackwater.core.scheduler.runs import first_run

        for task, worker, urgent in self.assignments(self.behind):
            if (run := first_run(task, urgent, self._cluster)) is None:
                self.remove(task)
                self.requeue(task)
            else:
                task.state = RUNNING
                self._cluster.tell(worker, run)

    behind = False
