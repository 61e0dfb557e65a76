"""Keeps each task's first write intent for each target: see `protocol.intents`."""

from __future__ import annotations

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import INTENT, Fact, Facts, first_intent
from slackwater.core.state.records import Worker
from slackwater.protocol.intents import Intent, IntentRecorded


def record_intent(cluster: Cluster, facts: Facts, worker: Worker, intent: Intent) -> None:
    first = first_intent(cluster, intent.key, intent.target)
    if first is None and (task := cluster.tasks.get(intent.key)):
        facts.record(task.result, Fact.INTENT, INTENT.pack(intent.target, intent.digest))

    def answer() -> None:
        if worker.alive:  # or it asks again when it is back
            cluster.tell(worker, IntentRecorded(intent, first in (None, intent.digest)))

    cluster.history.after_disk(answer)
    cluster.history.awaited = cluster.history.urgent = True
