"""Keeps each task's first write intent for each target: see `protocol.intents`."""

from __future__ import annotations

from collections.abc import Callable

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import INTENT, Fact, Facts, first_intent
from slackwater.core.state.records import Worker
from slackwater.protocol.intents import Intent, IntentRecorded


class Intents:
    on_targets: Callable[[Intent], IntentRecorded]  # see `clients.writers`

    def __init__(self, cluster: Cluster, facts: Facts) -> None:
        self._cluster = cluster
        self._facts = facts

    def note(self, key: int, target: int, digest: int) -> bool:
        """False if the task has declared another."""
        first = first_intent(self._cluster, key, target)
        if first is None and (task := self._cluster.tasks.get(key)):
            self._facts.record(task.result, Fact.INTENT, INTENT.pack(target, digest))
        return first in (None, digest)

    def declared(self, worker: Worker, intent: Intent) -> None:
        cluster = self._cluster
        if intent.targets or intent.has_ended:
            reply = self.on_targets(intent)
        else:
            reply = IntentRecorded(intent, self.note(intent.key, intent.target, intent.digest))

        def answer() -> None:
            if worker.alive:  # or it asks again when it is back
                cluster.tell(worker, reply)

        cluster.history.after_disk(answer)
        cluster.history.awaited = cluster.history.urgent = True
