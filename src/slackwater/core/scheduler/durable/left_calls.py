"""Tells a user of the actors' calls that fail after the task that made them has ended."""

from __future__ import annotations

from slackwater.core.scheduler.tasks.traces import elders
from slackwater.core.scheduler.workers.printing import Printing
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result
from slackwater.protocol.base import COUNTER_BITS, Failure, Output


class LeftCalls:
    """A call's *heir* is a key of the client from whose task it descends."""

    def __init__(self, cluster: Cluster, printing: Printing) -> None:
        self._cluster = cluster
        self._printing = printing
        self._latest: tuple[int, Failure | None] = 0, None  # that was told, after its heir

    def heir_of(self, call: Result) -> int:
        """Elders that have been forgotten are known by their clients."""
        *_, first = call.task, *elders(self._cluster, call.task)
        key, session = first.key, first.group.session
        met = {session}
        while (above := self._cluster.sessions.get(session.parent)) and above not in met:
            if above.user != session.user:
                break
            met.add(session := above)
            key = session.number << COUNTER_BITS
        return key

    def ended(self, call: Result, heir: int) -> None:
        """The calls that waited behind one have its very failure, and need no warning each."""
        failure, (latest_heir, latest) = call.error, self._latest
        if failure is None or (heir == latest_heir and failure is latest):
            return
        self._latest = heir, failure
        text = (
            f"{call.name}, an actor's call, failed to run after the task that made it had ended, "
            f"and so did any calls behind it. The cause was {failure.task}: {failure.text}"
        )
        self._cluster.warnings.append(text)
        self._printing.say(Output(heir, "warning", f"RuntimeWarning: {text}"))
