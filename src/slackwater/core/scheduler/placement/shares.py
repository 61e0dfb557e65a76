"""Divides the slots among users by weight, and each user's part among that user's clients."""

from __future__ import annotations

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import count
from math import inf

from slackwater.core.scheduler.placement.pool import Pool
from slackwater.core.scheduler.placement.tuning import (
    BRIEF_TASK,
    BURSTING_JOB,
    CHAIN_STEPS,
    LEAST_BURST,
    MANY_SLOTS,
    MOST_BURST,
    SHORT_TASK,
    SOON_FREE,
)
from slackwater.core.state.records import UNKNOWN_SECONDS, Session, Task, Worker
from slackwater.core.state.users import User


@dataclass(slots=True, eq=False)
class Party:
    """One user, or several whose tasks are about equally short: see `Shares._party_for`."""

    weight: float
    least: int = 0
    most: float = inf
    ration: float = inf  # slots that it can fill with its share of a scarce resource
    seconds: float = 0.0  # of its tasks, or 0 if that is not known
    is_tied: bool = False  # its tasks can run only on some workers
    is_in_the_way: bool = False  # it has a least, and a slot that a tied party is due
    moving_to: Worker | None = None  # keeps a slot idle for it, as its most allows it no more
    held: int = 0  # slots
    wanted: int = 0  # slots that it could use
    owed: float = 0.0  # seconds of a slot: its due so far, less what it has had
    in_lanes: dict[Share, None] = field(default_factory=dict)  # the longest unserved first
    stocked: dict[Worker, None] = field(default_factory=dict)  # its tasks may wait for these
    refused: dict[Worker, None] = field(default_factory=dict)  # had a slot that it might not take


@dataclass(slots=True, eq=False)
class UserShare:
    """One user's use of the slots."""

    weight: float
    own: Party  # of this user alone, with its least and most
    party: Party  # that it is in now
    seconds: float = 0.0  # of the tasks that it last had running, or 0 if that is not known
    needs: dict[str, float] = field(default_factory=dict)  # the resources that its tasks take
    is_chained: bool = False  # it has no more ready tasks than it is due, and others wait for them
    kept_until: float = -inf  # its least number of slots
    sent: int = 0  # tasks that are out at workers
    clients: int = 0  # that have any out
    idle_since: int = 0  # its place in the order in which users were last left with none out
    urgent: set[int] = field(default_factory=set)  # the keys of those that went ahead of others


@dataclass(slots=True, eq=False)
class Share:
    """One client's use of the slots, at one depth of tasks that submit tasks."""

    user: UserShare
    depth: int = 0
    sent: int = 0
    has_priorities: bool = False  # so its keys alone don't give the order of its tasks


def usage(share: Share) -> tuple[float, int, int, int]:
    """The least is served first: the user with least for their weight, or that which has longest
    had nothing. Then the deepest client, and then that with least."""
    user = share.user
    return user.sent / user.weight, 0 if user.sent else user.idle_since, -share.depth, share.sent


class Shares:
    """Counts the tasks that each client and user has out at workers."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._shares: dict[tuple[Session, int], Share] = {}
        self.users: dict[User, UserShare] = {}
        # By weight, length of task, and the resources needed.
        self._common: dict[tuple[float, int, frozenset[str]], Party] = {}
        self.contested = False  # parties vie for slots: see Census, which sets it
        self.is_pressed = False  # the scheduler has no time to tell short tasks apart by length
        self.heaviest = 0.0  # weight, of the users that have ready tasks
        self.any_limited = False  # some user has a most
        self._weight = 0.0  # of the users that have tasks out
        self.active = 0  # clients that have
        self.sent = 0  # tasks
        self._order = count(1)
        self.any_nested = False  # some client has tasks that other tasks submitted
        self.any_wide = False  # some client has had tasks with several slots

    def of(self, task: Task) -> Share:
        session, depth = task.group.session, task.options.depth if task.options else 0
        if (share := self._shares.get((session, depth))) is None:
            user = self.users.get(session.principal) or self._add_user(task)
            share = self._shares[session, depth] = Share(user, depth)
            self.any_nested |= depth > 0
        return share

    def _add_user(self, first: Task) -> UserShare:
        principal, seconds = first.group.session.principal, first.group.seconds
        own = Party(principal.weight, principal.min_slots, principal.max_slots or inf)
        user = self.users[principal] = UserShare(principal.weight, own, own)
        user.seconds = own.seconds = 0.0 if seconds == UNKNOWN_SECONDS else seconds
        user.party = self._party_for(user, inf)
        self.heaviest = max(self.heaviest, user.weight)
        self.any_limited |= own.most < inf
        return user

    def _party_for(self, user: UserShare, ready: float) -> Party:
        length = bisect_left((BRIEF_TASK, SHORT_TASK, SOON_FREE), user.seconds)
        length *= not self.is_pressed
        has_many = self.slots_due(user) >= MANY_SLOTS
        is_wide = has_many and ready >= MANY_SLOTS  # a chain would queue anew at each step
        longest = SOON_FREE if is_wide or self.is_pressed else SHORT_TASK
        if user.seconds > longest or user.own.least or user.own.most < inf:
            return user.own
        if user.is_chained and not self.is_pressed:
            return user.own
        weight = 0.0 if has_many else user.weight  # counts that are large can be weighed
        needs = frozenset(user.needs)
        if not user.seconds and (longer := self._common.get((weight, 1, needs))):
            length = int(longer.seconds > 0)  # no contest begins over tasks of unknown length
        if (party := self._common.get((weight, length, needs))) is None:
            party = self._common[weight, length, needs] = Party(user.weight)
        return party

    def regroup(self, ready: Counter[UserShare]) -> None:
        """Moves the users that have ready tasks to the parties that suit them now."""
        before = {user: user.party for user in ready}
        for party in (*self._common.values(), *(user.own for user in ready)):
            party.seconds = 0.0
        active = Counter[UserShare]()
        for session, user in self._sessions().items():
            active[user] += sum(job.active for job in session.jobs.values())
        for user in sorted(ready, key=lambda each: not each.seconds):
            is_narrow = ready[user] <= min(self.slots_due(user), MANY_SLOTS)
            user.is_chained = is_narrow and active[user] > CHAIN_STEPS * ready[user]
            user.party = self._party_for(user, ready[user])
            user.party.seconds = max(user.party.seconds, user.seconds)
        for user, former in before.items():
            if user.party is not former:
                for share in [each for each in former.in_lanes if each.user is user]:
                    user.party.in_lanes[share] = former.in_lanes.pop(share)

    def parties_of(self, sent: Iterable[Task]) -> list[Party]:
        return [self.users[task.group.session.principal].party for task in sent]

    def _sessions(self) -> dict[Session, UserShare]:
        return {session: share.user for (session, _), share in self._shares.items()}

    def ready(self, between_steps: Iterable[UserShare] = ()) -> Counter[UserShare]:
        """How many tasks each user has that are ready, or running in a slot."""
        counts = Counter[UserShare]()
        for session, user in self._sessions().items():
            if tasks := sum(job.runnable for job in session.jobs.values()):
                counts[user] += tasks
        for worker in self._pool.workers if len(counts) > 1 else ():
            for task in worker.seceded.values():
                counts[self.of(task).user] -= 1
        counts = +counts | Counter(between_steps)
        self.heaviest = max((user.weight for user in counts), default=0.0)
        return counts

    def count_out(self, share: Share, change: int) -> None:
        """One of a client's tasks has gone out to a worker (1), or come back (-1)."""
        user = share.user
        self.sent += change
        user.sent += change
        share.sent += change
        if share.sent == (change > 0):  # its first, or its last
            self.active += change
            user.clients += change
            if user.clients == (change > 0):
                self._weight += change * user.weight
                user.idle_since = next(self._order)

    def waiting(self) -> list[Share]:
        """The clients that have ready tasks beyond those that are out."""
        return [
            share
            for (session, _), share in self._shares.items()
            if sum(job.runnable for job in session.jobs.values()) > share.sent
        ]

    def slots_due(self, user: UserShare) -> float:
        of_all = self._weight if user.clients else self._weight + user.weight
        return self._pool.slots * user.weight / (of_all if of_all > user.weight else user.weight)

    def is_owed_a_turn(self, share: Share, task: Task) -> bool:
        """Whether a client has less than its share, so that its task should go first. [small-job]

        What one user may have out urgently is bounded, however many clients that user opens.
        """
        if self.active == (share.sent > 0):  # no other has any out
            return False
        user, burst = share.user, 0
        if task.group.job.active <= BURSTING_JOB:
            burst = min(max(self._pool.slots, LEAST_BURST), MOST_BURST)
        slots, clients = max(self.slots_due(user), 1.0), user.clients + (not share.sent) or 1
        is_below = share.sent < (slots + burst) / clients
        return is_below and len(user.urgent) < slots + burst // clients

    def tick(self, now: float) -> None:
        """Forgets the clients that have no tasks left, and takes up changes of settings."""
        self._shares = {key: share for key, share in self._shares.items() if key[0].tasks}
        self.any_wide &= bool(self._shares)
        self.any_nested = any(depth for _, depth in self._shares)
        present = {share.user for share in self._shares.values()}
        present.update(user for user in self.users.values() if now < user.kept_until)
        self.users = {each: user for each, user in self.users.items() if user in present}
        for each, user in self.users.items():
            user.weight = each.weight
            user.own.least, user.own.most = each.min_slots, each.max_slots or inf
        self.any_limited = any(each.max_slots for each in self.users)
        parties = {user.party for user in present}
        self._common = {key: party for key, party in self._common.items() if party in parties}
        self._weight = sum(user.weight for user in present if user.clients)
