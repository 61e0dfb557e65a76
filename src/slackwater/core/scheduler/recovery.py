"""Brings a scheduler that has read its state folder back into step with the workers."""

from __future__ import annotations

from slackwater.config.limits import STALL_SECONDS
from slackwater.core.scheduler.claims import Claims
from slackwater.core.scheduler.failures import Failures
from slackwater.core.scheduler.forgetting import Forgetting
from slackwater.core.scheduler.generations import Generations
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.tuning import (
    CLIENT_WAIT_SECONDS,
    MOST_OWN_STALLS,
    OWN_STALL_SECONDS,
    RESEND_SECONDS,
)
from slackwater.core.state.cluster import Cluster
from slackwater.protocol import workers as link


class Recovery:
    """While `cluster.recovering`, nothing is run, freed or forgotten.

    That lasts until the workers on record are back or given up, and clients have had time to
    resend what never reached the disk. Then the tasks' states are worked out, all at once.
    """

    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        failures: Failures,
        generations: Generations,
        forgetting: Forgetting,
        claims: Claims,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._failures = failures
        self._generations = generations
        self._forgetting = forgetting
        self._claims = claims
        self._awaited: set[str] = set()
        self._seconds_left = 0.0
        self._clients_due = 0.0  # when the wait for clients begins
        self._looked = self._woke = 0.0  # when it last looked, and last ended a stall of its own
        self._stalls = 0
        self.hints: list[link.Made] = []  # results that the journal may have missed

    def await_workers(self, names: list[str]) -> None:
        self._awaited = set(names)
        self._seconds_left = self._cluster.settings.recovery_wait

    def joined(self, hello: link.Register) -> None:
        settings = self._cluster.settings
        if self._cluster.recovering:
            self.hints += hello.recent
        if hello.name in self._awaited:
            # Live workers come back together, so once they stop coming the rest are gone.
            self._awaited.remove(hello.name)
            self._seconds_left = min(settings.worker_timeout, settings.recovery_wait)

    def pass_time(self, seconds: float) -> None:
        self._seconds_left -= seconds

    def end_if_ready(self) -> None:
        cluster, now = self._cluster, self._cluster.now
        gap, self._looked = now - (self._looked or now), now
        if gap > OWN_STALL_SECONDS and self._stalls < MOST_OWN_STALLS:
            # What clients sent meanwhile is still unread, and some have given up their calls.
            self._stalls += 1
            self._woke = now
            self._clients_due = max(self._clients_due, now + min(gap, STALL_SECONDS))
        if self._awaited and self._seconds_left > 0:
            self._clients_due = max(self._clients_due, now)
            return
        self._clients_due = self._clients_due or now
        settled = now - RESEND_SECONDS
        sessions = cluster.sessions.values()
        back = all(each.connected and max(each.joined, self._woke) < settled for each in sessions)
        if back or now - self._clients_due >= CLIENT_WAIT_SECONDS:
            self._end()

    def _end(self) -> None:
        cluster = self._cluster
        cluster.recovering = False
        self._failures.await_any_return()
        self._lifecycle.restore()
        self._learn_missed_checksums()
        self._forgetting.restarted()
        self._generations.restore()
        self._claims.settle_copies()
        self._lifecycle.resume()
        cluster.weaken_replicated()
        self._claims.settle_tasks()

    def _learn_missed_checksums(self) -> None:
        """In the order of keys, so that each is checked against inputs that are already known."""
        tasks = self._cluster.tasks
        exchanges = [(task.key, 0, 0) for task in tasks.values() if task.exchange is not None]
        made, self.hints = self._claims.postponed() + self.hints + exchanges, []
        for key, checksum, basis in sorted(made, key=lambda each: each[0]):
            if (task := tasks.get(key)) is None:
                continue
            if task.exchange is None:
                self._generations.learn(task, checksum, basis)
            else:
                self._generations.learn_exchange(task)
