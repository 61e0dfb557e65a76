"""Divides the slots among users by weight, and each user's part among that user's clients."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.scheduler.placement.tuning import LEAST_BURST, MOST_BURST
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.native import laid_out
from slackwater.core.state.records import Session, Task
from slackwater.core.state.users import User


@dataclass(slots=True, eq=False)
class UserShare:
    """One user's use of the slots."""

    weight: float
    sent: int = 0  # tasks that are out at workers
    clients: int = 0  # that have any out
    urgent: set[int] = field(default_factory=set)  # the keys of those that went ahead of others


@dataclass(slots=True, eq=False)
class Share:
    """One client's use of the slots, at one depth of tasks that submit tasks."""

    user: UserShare
    depth: int = 0
    sent: int = 0
    has_priorities: bool = False  # so its keys alone don't give the order of its tasks

    def usage(self) -> tuple[float, int, int]:
        """The lowest is served next."""
        return self.user.sent / self.user.weight, -self.depth, self.sent


@laid_out()
class Shares:
    """Counts the tasks that each client and user has out at workers."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._shares: dict[tuple[Session, int], Share] = {}
        self._users: dict[User, UserShare] = {}
        self._weight = 0.0  # of the users that have tasks out
        self.active = 0  # clients that have
        self.any_nested = False  # some client has tasks that other tasks submitted

    def of(self, task: Task) -> Share:
        session, depth = task.group.session, task.options.depth if task.options else 0
        if (share := self._shares.get((session, depth))) is None:
            user = self._users.setdefault(session.principal, UserShare(session.principal.weight))
            share = self._shares[session, depth] = Share(user, depth)
            self.any_nested |= depth > 0
        return share

    def count_client(self, share: Share, change: int) -> None:
        """Its first task has gone out, or its last has come back. The table counts the tasks."""
        user = share.user
        self.active += change
        user.clients += change
        if user.clients == (change > 0):
            self._weight += change * user.weight

    def waiting(self) -> list[Share]:
        """The clients that have ready tasks beyond those that are out."""
        return [
            share
            for (session, _), share in self._shares.items()
            if sum(job.runnable for job in session.jobs.values()) > share.sent
        ]

    def slots_due(self, user: UserShare) -> float:
        weight = self._weight if user.clients else self._weight + user.weight
        return self._cluster.slots * user.weight / max(weight, user.weight)

    def is_owed_a_turn(self, share: Share) -> bool:
        """Whether a client has less than its share, so that its task should go first. [small-job]

        What one user may have out urgently is bounded, however many clients that user opens.
        """
        if self.active == bool(share.sent):
            return False
        user = share.user
        slots, clients = max(self.slots_due(user), 1), user.clients + (not share.sent)
        extra = min(max(self._cluster.slots, LEAST_BURST), MOST_BURST)
        return (
            share.sent < (slots + extra) / clients and len(user.urgent) < slots + extra // clients
        )

    def tick(self) -> None:
        """Forgets the clients that have no tasks left, and takes up changes of weight."""
        self._shares = {key: share for key, share in self._shares.items() if key[0].tasks}
        self.any_nested = any(depth for _, depth in self._shares)
        present = {share.user for share in self._shares.values()}
        self._users = {each: user for each, user in self._users.items() if user in present}
        for each, user in self._users.items():
            user.weight = each.weight
        self._weight = sum(user.weight for user in present if user.clients)
