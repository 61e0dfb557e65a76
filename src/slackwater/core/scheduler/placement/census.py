"""Once a policy cycle: sorts users into parties, works out their dues, and ends the tenancy of the
workers whose next free slot is due to another party."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable
from heapq import heapify, heappop, heapreplace, nsmallest
from itertools import islice
from math import ceil, inf
from typing import NamedTuple

from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.constraints import preferred, resources_of, tied_to
from slackwater.core.scheduler.placement.dues import TIED, Dues, Rank, Want, level_of
from slackwater.core.scheduler.placement.lanes import Lanes
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.shares import Party, Shares, UserShare
from slackwater.core.scheduler.placement.teams import has_team
from slackwater.core.scheduler.placement.tenancy import Tenancy, in_order
from slackwater.core.scheduler.placement.tuning import (
    BRIEF_TASK,
    CENSUS_SLOTS,
    CROWDED_PRICE,
    KEPT_SECONDS,
    NEEDIEST,
    OPENED_A_SLOT,
    SHORT_TASK,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import UNKNOWN_SECONDS, Task, Worker

STARVING_SECONDS = 1.0  # for which a user has had ready tasks, and none out


class Reserving(NamedTuple):
    """A user's tasks that need more of a worker than a slot."""

    user: UserShare
    queue: Queue
    places: Callable[[], list[Worker]]  # where the first could run, but for other users
    book: Callable[[Worker], bool]  # gives one of them a slot there, if it can


class Census:
    def __init__(self, cluster: Cluster, shares: Shares, lanes: Lanes, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._shares = shares
        self._lanes = lanes
        self._backlogs = backlogs
        self.dues = Dues(backlogs.pool)
        self.tenancy = Tenancy(shares, self.dues)
        self.reserving: dict[Hashable, Reserving] = {}
        self.neediest: list[Party] = []
        self.overdue: list[Party] = []  # of those, which even a party that is at hand must outrank
        self.starving: set[Party] = set()  # that have a user who has long had no task out
        self._unserved: dict[tuple[UserShare, int], float] = {}  # since when, by `idle_since`
        self.held_up: set[Worker] = set()  # what is queued at these waits for long tasks
        self.sought: set[Worker] = set()  # by tied parties that are short of their due
        self._taken_at = -inf
        self._round = 0
        self._seen: dict[Worker, Backlog] = {}  # in this round: all, or a large cluster's next part
        self._parts = 1
        self._were_ready = Counter[UserShare]()

    def take(self) -> None:
        shares, dues, now = self._shares, self.dues, self._cluster.now
        elapsed, self._taken_at = now - self._taken_at if shares.contested else 0.0, now
        self.reserving = {key: each for key, each in self.reserving.items() if each.queue.first()}
        ready = self._count_ready()
        for user in ready:
            if user.own.least and user.sent:
                user.kept_until = now + KEPT_SECONDS
        dues.keepers = [user.own for user in shares.users.values() if now < user.kept_until]
        is_bounded = any(map(self.is_bounded, ready))
        if len(ready) < 2 and not is_bounded:
            return self._end_contest()
        pool, self._round = self._backlogs.pool, self._round + 1
        self._parts = parts = max(min(ceil(pool.slots / CENSUS_SLOTS), len(pool.workers)), 1)
        some = islice(pool.workers, self._round % parts, None, parts)
        self._seen = {worker: self._backlogs[worker] for worker in some}
        running = self._time_tasks(ready)
        parties = dict.fromkeys(user.party for user in ready)
        any_waits = ready.total() > min(parts * sum(map(len, running.values())), pool.slots)
        if not (is_bounded or (any_waits and len(parties) > 1)):
            return self._end_contest()

        if not shares.contested:
            self._begin_contest()
        self.tenancy.forget(emptied := [each for each in self.tenancy.holders if not each.assigned])
        for backlog in filter(None, map(self._backlogs.get, emptied)):
            backlog.tenant = None
        for backlog, users in running.items():
            self.tenancy.renew(backlog, [user.party for user in users])
        slow = {user for user in ready if user.seconds > SHORT_TASK}
        self.held_up = {each for each in self.held_up if each.alive and each not in self._seen}
        self.held_up |= {each.worker for each, users in running.items() if slow.issuperset(users)}
        roaming = self._divide(ready, running)
        unserved = {u.party for u, tasks in ready.items() if u.party.held < min(tasks, u.own.most)}
        dues.charge(parties, unserved, elapsed)
        waiting = [each for each in parties if each in roaming or each.stocked]
        self._find_in_the_way(list(parties), roaming)
        self.neediest = nsmallest(NEEDIEST, waiting, lambda it: dues.rank(it, it.held, False))
        self.overdue = [
            each
            for each in self.neediest
            if dues.is_overdue(each) or each.held < each.least + each.is_in_the_way
        ]
        for party in waiting:
            self._open_stocked(party)
        self._open_any([each for each in waiting if each in roaming])
        self._open_for_chains(ready)
        self._free_starving(ready)
        for backlog in running:
            worker = backlog.worker
            if len(worker.assigned) > worker.slots and (
                not backlog.tenant or worker in self.held_up
            ):
                self._recall_guests(backlog)

    def is_bounded(self, user: UserShare) -> bool:
        """Whether it may be refused an idle slot."""
        return user.own.most < inf or any(each is not user.own for each in self.dues.keepers)

    def _count_ready(self) -> Counter[UserShare]:
        """A chain that is caught between two steps has nothing ready, and is excused that once."""
        before, self._were_ready = self._were_ready, (ready := self._shares.ready())
        caught = [user for user in before if user.is_chained and user not in ready]
        return self._shares.ready(caught) if caught else ready

    def _begin_contest(self) -> None:
        self._shares.contested = True
        for worker, backlog in self._backlogs.items():
            running = self._shares.parties_of(in_order(backlog, worker.slots))
            backlog.tenant = running[0] if running else None
            self.tenancy.renew(backlog, running)

    def _end_contest(self) -> None:
        self._shares.contested, self.held_up, self.neediest, self.overdue = False, set(), [], []
        self.tenancy.forget(list(self.tenancy.holders))
        self._seen, self._unserved, self.starving = {}, {}, set()

    def _time_tasks(self, ready: Counter[UserShare]) -> dict[Backlog, list[UserShare]]:
        """Puts each user in the party that its running tasks call for. Returns whose those are."""
        shares, now, running = self._shares, self._cluster.now, {}
        times = defaultdict[UserShare, list[float]](list)
        needs = defaultdict[UserShare, dict[str, float]](dict)
        heard = now - max(self._cluster.lag, self._cluster.unread) - self._cluster.linger
        for worker, backlog in self._seen.items():
            if not worker.assigned:
                backlog.tenant = None
                continue
            users, group, age = [], None, heard - worker.busy_since
            for task in in_order(backlog, worker.slots):
                if task.group is not group:
                    group, user = task.group, shares.of(task).user
                    if task.reserves:
                        needs[user].update(resources_of(task))
                    if age > SHORT_TASK:
                        times[user].append(max(age, group.seconds))
                    elif group.seconds != UNKNOWN_SECONDS:
                        times[user].append(group.seconds)
                users.append(user)
            running[backlog] = users
        for user, seconds in times.items():
            user.seconds = sum(seconds) / len(seconds)
        shares.is_pressed = self._cluster.linger > 0
        for each in self.reserving.values():
            if first := each.queue.first():
                needs[each.user].update(resources_of(first))
        for user in ready:
            user.needs = needs[user]
        shares.regroup(ready)
        return running

    def _divide(
        self, ready: Counter[UserShare], running: dict[Backlog, list[UserShare]]
    ) -> set[Party]:
        """Sets the dues. Returns the parties that have waiting tasks which any worker may run."""
        dues, (roaming, places) = self.dues, self._find_waiting()
        held = Counter(user for users in running.values() for user in users)
        wants = {}
        for user, tasks in ready.items():
            if user not in roaming and (places[user] or self._parts == 1):
                there = (
                    w.slots - running.get(self._backlogs[w], []).count(user) for w in places[user]
                )
                tasks = min(tasks, max(self._parts * (held[user] + sum(there)), 1))
            wants[user] = Want(user.weight, min(user.own.least, tasks), min(user.own.most, tasks))
            party = user.party
            party.weight, party.ration, party.wanted, party.stocked = 0.0, 0.0, 0, {}
        rations = dues.rations(wants)
        for user, want in wants.items():
            ration = inf if user in roaming else rations.get(user, inf)
            user.party.ration += ration
            user.party.wanted += int(want.most)
            if ration < want.most:
                wants[user] = Want(want.weight, min(want.least, ration), ration)
        dues.level = level_of(wants.values(), dues.usable({u.own: w for u, w in wants.items()}))
        dues.price = CROWDED_PRICE * self._lanes.crowded
        for user, want in wants.items():
            party = user.party
            party.stocked.update(places[user])
            party.weight += min(want.weight, want.most / dues.level) if dues.level else want.weight
        lightest = {user.party: user.weight for user in sorted(wants, key=lambda it: -it.weight)}
        for party, weight in lightest.items():  # wanting little now is no less claim to more
            party.weight = max(party.weight, weight)
        free = {user.party for user in roaming}
        tied = {user.party for user in wants if user.needs or places[user]} - free
        for party in lightest:
            party.is_tied = party in tied
        return free

    def _find_waiting(self) -> tuple[set[UserShare], defaultdict[UserShare, dict[Worker, None]]]:
        """The users whose waiting tasks could go anywhere, and the workers that each waits for."""
        shares, roaming = self._shares, {share.user for share in self._lanes}
        places = defaultdict[UserShare, dict[Worker, None]](dict)

        def note(user: UserShare, task: Task | None, worker: Worker) -> None:
            if task is not None:
                places[user][worker] = None
                if user not in roaming and not (task.reserves or tied_to(task)):
                    roaming.add(user)

        for worker, backlog in self._seen.items():
            for share, queue in backlog.queues.items():
                note(share.user, queue.first(), worker)
            if len(worker.assigned) > worker.slots and worker in self.held_up:
                for task in in_order(backlog)[worker.slots :]:
                    note(shares.of(task).user, task, worker)
        for each in self.reserving.values():
            places[each.user].update(dict.fromkeys(each.places()))
        return roaming, places

    def _free_starving(self, ready: Counter[UserShare]) -> None:
        """Puts a task of each in a lane, as those that it has may wait for others' workers."""
        cluster, lanes, now = self._cluster, self._lanes, self._cluster.now
        spells = [(user, user.idle_since) for user in ready if not user.sent]
        self._unserved = {spell: self._unserved.get(spell, now) for spell in spells}
        users = {user for (user, _), at in self._unserved.items() if now - at > STARVING_SECONDS}
        in_lanes = users.intersection(share.user for share in lanes)
        self.starving = {user.party for user in in_lanes}
        users -= in_lanes
        for backlog in self._seen.values() if users else ():
            for share, queue in backlog.queues.items():
                if share.user not in users or backlog.tenant in (None, share.user.party):
                    continue
                task = queue.first()
                if task and not (has_team(task) or tied_to(task) or preferred(cluster, task)):
                    queue.drop_first()
                    lanes.add(task, share)
                    users.remove(share.user)

    def _find_in_the_way(self, parties: list[Party], roaming: set[Party]) -> None:
        short = (
            it for it in parties if it.is_tied and self.dues.rank(it, it.held, False)[0] <= TIED
        )
        holders = self.tenancy.holders
        self.sought = {worker for it in short for worker in it.stocked}
        there = {each for worker in self.sought for each in holders.get(worker, ())}
        for party in parties:
            party.is_in_the_way = party.least > 0 and party in there and party in roaming
            if (kept := party.moving_to) and not (party.is_in_the_way and self.may_keep(kept)):
                party.moving_to = None

    def may_keep(self, worker: Worker) -> bool:
        """Whether it has a slot to keep idle for a party that is in the way elsewhere."""
        return worker.open and len(worker.assigned) < worker.slots and worker not in self.sought

    def _open_for_chains(self, ready: Counter[UserShare]) -> None:
        """A step is ready only once the last has ended, when a queued task would take its slot."""
        chained = {user.own for user in ready if user.is_chained and user.party is user.own}
        for worker, backlog in self._seen.items() if chained else ():
            here = self._shares.parties_of(worker.assigned.values())
            if backlog.tenant not in chained and not chained.isdisjoint(here):
                backlog.tenant = None

    def _open_stocked(self, party: Party) -> None:
        dues, opened = self.dues, 0
        for worker in party.stocked:
            backlog = self._backlogs[worker]
            if (tenant := backlog.tenant) and tenant is not party:
                claim = dues.rank(party, party.held + opened // OPENED_A_SLOT, False)
                if claim < dues.rank(tenant, tenant.held - 1, True):
                    backlog.tenant = None
                    opened += 1

    def _open_any(self, parties: list[Party]) -> None:
        """Several workers for each slot that is due, as nobody knows which will be free first."""
        dues, opened = self.dues, [0] * len(parties)
        claims = [(dues.rank(each, each.held, False), at) for at, each in enumerate(parties)]
        heapify(claims)
        for hold, backlog in self._weakest_holds(claims[0][0]) if claims else ():
            if not claims or claims[0][0] >= hold:
                return
            party = parties[at := claims[0][1]]
            if backlog.tenant is not party:
                backlog.tenant = None
                opened[at] += 1
                if (held := party.held + opened[at] // OPENED_A_SLOT) < party.wanted:
                    heapreplace(claims, (dues.rank(party, held, False), at))
                else:
                    heappop(claims)

    def _weakest_holds(self, claim: Rank) -> list[tuple[Rank, Backlog]]:
        """Workers that have tenants, in the order to give them up: of each, the longest busy."""
        rank, rented = self.dues.rank, defaultdict[Party, list[Backlog]](list)
        for backlog in self._seen.values():
            if backlog.tenant and backlog.worker.open:
                rented[backlog.tenant].append(backlog)
        holds = [
            (rank(tenant, tenant.held - 1 - at // OPENED_A_SLOT, True), backlog)
            for tenant, own in rented.items()
            if claim < rank(tenant, tenant.held - 1, True)
            for at, backlog in enumerate(sorted(own, key=lambda each: each.worker.busy_since))
        ]
        return sorted(holds, key=lambda each: each[0], reverse=True)

    def _recall_guests(self, backlog: Backlog) -> None:
        """Takes back what is queued there and is not the tenant's, unless it will soon be gone."""
        queued = in_order(backlog)[backlog.worker.slots :]
        keys = [
            task.key
            for task, party in zip(queued, self._shares.parties_of(queued), strict=True)
            if party is not backlog.tenant and party.seconds > SHORT_TASK
            if not (task.in_gang or (task.options and task.options.urgent))
            if task.group.seconds > BRIEF_TASK
        ]
        if keys:
            self._cluster.recall(backlog.worker, keys)
