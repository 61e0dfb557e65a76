"""The workers of one environment."""

from __future__ import annotations

from slackwater.core.state.records import Worker


class Pool:
    """To a Placement, this is the whole cluster."""

    def __init__(self) -> None:
        self.workers: dict[Worker, int] = {}  # each with the slots that it is counted for
        self.slots = 0

    def count(self, worker: Worker) -> None:
        """It may have joined or left, or have more or fewer slots."""
        self.slots += worker.slots * worker.alive - self.workers.get(worker, 0)
        if worker.alive:
            self.workers[worker] = worker.slots
        else:
            self.workers.pop(worker, None)
