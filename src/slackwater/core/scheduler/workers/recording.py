"""Tells workers when their reports are on record. The other end is `core.worker.reports`."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.base import ScriptEnded
from slackwater.protocol.tasks import Recorded
from slackwater.protocol.workers import Register


class Recording:
    """Whatever follows from a report is in the next write, or the first after a recovery."""

    script_ended: Callable[[ScriptEnded], None]  # set by `Scripts`

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._asked: dict[Worker, Recorded] = {}

    def joining(self, hello: Register) -> None:
        """A failed run counts as running until its report follows, unless it has been counted."""
        for key, run in hello.erred:
            if run > self._cluster.erred_runs.get(key, -1):
                hello.running.append(key)
                hello.runs.append(run)
        for ended in hello.scripts_ended:
            self.script_ended(ended)

    def asked(self, worker: Worker, question: Recorded) -> None:
        self._asked[worker] = question

    def advance(self) -> None:
        """Not during a recovery, which only collects reports."""
        if self._asked:
            history = self._cluster.history
            history.after_disk(partial(self._answer, self._asked))
            history.awaited, self._asked = True, {}

    def _answer(self, asked: dict[Worker, Recorded]) -> None:
        for worker, question in asked.items():
            if worker.alive:
                self._cluster.tell(worker, question)
