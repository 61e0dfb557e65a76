"""Divides the slots among users by weight, and each user's part among that user's clients."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.scheduler.placement.pool import Pool
from slackwater.core.state.native import laid_out, native
from slackwater.core.state.records import Session, Task
from slackwater.core.state.users import User


@laid_out("weight", "sent", "clients")
@dataclass(slots=True, eq=False)
class UserShare:
    """One user's use of the slots."""

    weight: float
    sent: int = 0  # tasks that are out at workers
    clients: int = 0  # that have any out
    urgent: set[int] = field(default_factory=set)  # the keys of those that went ahead of others


@laid_out("sent")
@dataclass(slots=True, eq=False)
class Share:
    """One client's use of the slots, at one depth of tasks that submit tasks."""

    user: UserShare
    depth: int = 0
    sent: int = 0
    has_priorities: bool = False  # so its keys alone don't give the order of its tasks


@laid_out()
class Shares:
    """Counts the tasks that each client and user has out at workers."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._shares: dict[tuple[Session, int], Share] = {}
        self._users: dict[User, UserShare] = {}
        self._weight = 0.0  # of the users that have tasks out
        self.active = 0  # clients that have
        self.sent = 0  # tasks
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

    @native
    def slots_due(self, user: UserShare, /) -> float: ...

    def tick(self) -> None:
        """Forgets the clients that have no tasks left, and takes up changes of weight."""
        self._shares = {key: share for key, share in self._shares.items() if key[0].tasks}
        self.any_nested = any(depth for _, depth in self._shares)
        present = {share.user for share in self._shares.values()}
        self._users = {each: user for each, user in self._users.items() if user in present}
        for each, user in self._users.items():
            user.weight = each.weight
        self._weight = sum(user.weight for user in present if user.clients)
