"""Stops the work that a revoked user has left in their own variables and queues."""

from __future__ import annotations

from collections import Counter

from slackwater.core.scheduler.durable.shared import Shared
from slackwater.core.scheduler.engine import Engine
from slackwater.protocol.base import Cause, Failure

LOOK_SECONDS = 1.0


class RevokedWork:
    """What anything else needs goes on, but only for as long as it does. Finished results stay."""

    def __init__(self, engine: Engine, shared: Shared) -> None:
        self._cluster = engine.cluster
        self._lifecycle = engine.lifecycle
        self._shared = shared
        self._looked = self._cluster.now

    def cycle(self) -> None:
        cluster = self._cluster
        if cluster.recovering or cluster.now < self._looked + LOOK_SECONDS:
            return
        self._looked = cluster.now
        jobs = cluster.jobs.values()
        for user in sorted({j.session.user for j in jobs if j.active and j.session.is_revoked}):
            self._stop(user)

    def _stop(self, user: str) -> None:
        items = self._shared.items.values()
        holds = Counter(key for item in items if item.user == user for key in item.keys)
        for result in self._cluster.results(list(holds)):
            task, session = result.task, result.group.session
            is_theirs = session.user == user and session.is_revoked
            is_unfinished = task.active and not task.made
            if is_theirs and is_unfinished and all(r.refs == holds[r.key] for r in task.results):
                revoked = Failure(Cause.CANCELLED, f"{user}'s token was revoked")
                self._lifecycle.cancel(result, revoked)
