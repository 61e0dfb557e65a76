"""Ends a revoked user's actors, and the work that they have left in their variables and queues."""

from __future__ import annotations

from collections import Counter

from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.records import Result, Session
from slackwater.protocol.base import Cause, Failure

LOOK_SECONDS = 1.0


class RevokedWork:
    """What anything else needs goes on, but only for as long as it does. Finished results stay."""

    def __init__(self, engine: Engine, durable: Durable) -> None:
        self._cluster = engine.cluster
        self._lifecycle = engine.lifecycle
        self._shared, self._keys = durable.shared, durable.keys
        self._looked = self._cluster.now
        self._without_actors: set[Session] = set()

    def cycle(self) -> None:
        cluster = self._cluster
        if cluster.recovering or cluster.now < self._looked + LOOK_SECONDS:
            return
        self._looked = cluster.now
        jobs = [e for e in cluster.jobs.values() if e.live and self._keys.has_revoked(e.session)]
        for user in sorted({each.session.user for each in jobs if each.active}):
            self._stop(user)
        revoked = {each.session for each in jobs}
        if not revoked <= self._without_actors:
            self._end_actors(revoked)
        self._without_actors = revoked

    def _end_actors(self, sessions: set[Session]) -> None:
        """Whoever holds one, it is a process that goes on running that user's code."""
        for task in [each for each in self._cluster.tasks.values() if each.is_actor]:
            if task.group.session in sessions:
                self._cancel(task.result)

    def _cancel(self, result: Result) -> None:
        user = result.group.session.user
        self._lifecycle.cancel(result, Failure(Cause.CANCELLED, f"{user}'s token was revoked"))

    def _stop(self, user: str) -> None:
        items = self._shared.items.values()
        holds = Counter(key for item in items if item.user == user for key in item.keys)
        for result in self._cluster.results(list(holds)):
            task, session = result.task, result.group.session
            is_theirs = session.user == user and self._keys.has_revoked(session)
            is_unfinished = task.active and not task.made
            if is_theirs and is_unfinished and all(r.refs == holds[r.key] for r in task.results):
                self._cancel(result)
