"""While slots are contested, gives each free one to the party that is furthest below its due."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import islice
from math import inf

from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.census import Census, Reserving
from slackwater.core.scheduler.placement.constraints import width_of
from slackwater.core.scheduler.placement.dues import KEEPING
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.lanes import Lanes
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.shares import Party, Share, Shares, UserShare
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.tenancy import in_order
from slackwater.core.scheduler.placement.tuning import (
    BRIEF_TASK,
    GRACE_SECONDS,
    MOST_BURST,
    OVERDUE_SECONDS,
    SAMPLE,
    SHORT_TASK,
    TRIFLING,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import UNKNOWN_SECONDS, Task, Worker


class Awards:
    """Its task may wait anywhere: for a resource, in a lane, or in any worker's backlog or queue.

    Every other way to a slot asks here first.
    """

    def __init__(
        self,
        cluster: Cluster,
        shares: Shares,
        lanes: Lanes,
        backlogs: Backlogs,
        stealing: Stealing,
        serve_tenant: Callable[[Backlog, bool], bool | None],
    ) -> None:
        self._cluster = cluster
        self._shares = shares
        self._lanes = lanes
        self._backlogs = backlogs
        self._stealing = stealing
        self._serve_tenant = serve_tenant
        self._census = Census(cluster, shares, lanes, backlogs)
        self._dues, self._tenancy = self._census.dues, self._census.tenancy
        self._left_free: dict[Worker, None] = {}  # though tasks wait, so each cycle asks again
        stealing.has_room = self.has_room

    def tick(self) -> None:
        self._census.take()
        for worker in self._left_free.keys() & self._backlogs.keys():
            self._backlogs[worker].awaited = None
        self._backlogs.changed.update(self._left_free)
        self._left_free = {}
        for user in self._shares.users.values():
            user.party.refused.clear()

    def foresee(self, tasks: Iterable[Task]) -> None:
        """These are about to be placed. A bound holds from the first, and so can't wait a cycle."""
        if self._cluster.users.any_bounded and not self._shares.contested:
            firsts = {task.group: task for task in tasks}.values()
            if any(self._census.is_bounded(self._shares.of(task).user) for task in firsts):
                self._census.take()

    def give_slot(self, backlog: Backlog, from_lanes: bool) -> bool:
        """Returns whether it has filled one."""
        worker, dues = backlog.worker, self._dues
        former = self._tenancy.vacate(backlog)
        if backlog.awaited and backlog.awaited[0] in backlog.awaited[1].assigned:
            return False
        backlog.awaited = None
        served = None
        for party in self._claimants(backlog, former, from_lanes):
            if dues.room(party) <= 0:
                self._left_free[worker] = None
                if any(share.user.party is party for share in backlog.queues):
                    party.refused[worker] = None
                if from_lanes and self._keeps_slot_for(party, worker):
                    party.moving_to, party.refused[worker], backlog.tenant = worker, None, None
                    break
            elif (served := self._serve(party, backlog, from_lanes)) is not None:
                self._tenancy.seat(backlog, party)
                break
        else:
            backlog.tenant = None
        for party in former:
            if party.refused and dues.room(party) > 0:
                for other in list(islice(party.refused, SAMPLE)):
                    self._backlogs.changed[other] = party.refused.pop(other)
        return bool(served)

    def _keeps_slot_for(self, party: Party, worker: Worker) -> bool:
        """A party whose least is its most can make way only once an idle slot awaits it."""
        is_stuck = party.is_in_the_way and party.held == party.least == party.most
        is_last = len(worker.assigned) + 1 == worker.slots and self._census.may_keep(worker)
        return is_stuck and is_last and party.moving_to in (None, worker)

    def _claimants(self, backlog: Backlog, former: list[Party], afar: bool) -> Iterator[Party]:
        """The best first. Those with no task here are not asked for a slot that one here is due."""
        rank, census = self._dues.rank, self._census
        near = [each.user.party for each in census.reserving.values()]  # these have less choice
        near += [share.user.party for share in backlog.queues]
        ranks = {it: rank(it, it.held, it in former) for it in dict.fromkeys(near + former)}
        for party in census.overdue if afar else ():
            ranks.setdefault(party, rank(party, party.held, False))
        asked = set()
        for party in sorted(ranks, key=ranks.__getitem__):
            if afar and not (ranks[party][0] <= KEEPING and self._dues.level < inf):
                break
            asked.add(party)
            yield party
        if afar:
            for party in (*census.neediest, *[each.user.party for each in self._lanes.in_turn()]):
                ranks[party] = ranks.get(party) or rank(party, party.held, False)
            yield from (each for each in sorted(ranks, key=ranks.__getitem__) if each not in asked)

    def _serve(self, party: Party, backlog: Backlog, from_lanes: bool) -> bool | None:
        """False if the slot must wait for this party's task, and None if it has none for it."""
        reserving, worker = self._census.reserving, backlog.worker
        for key, each in reserving.items():
            if each.user.party is party and each.book(worker):
                reserving[key] = reserving.pop(key)
                return True
        backlog.tenant = party
        served = self._serve_tenant(backlog, from_lanes)
        is_short = from_lanes and party.held < self._dues.due(party)
        if served is None and is_short and self._steal(party, backlog):
            served = False if backlog.awaited else self._serve_tenant(backlog, False)
        if served:
            party.stocked[worker] = None
        return served

    def _steal(self, party: Party, backlog: Backlog) -> bool:
        thief, stealing = backlog.worker, self._stealing
        for victim in list(islice(party.stocked, SAMPLE)):
            if victim.alive and victim is not thief:
                moved = any(
                    stealing.move(share, victim, thief)
                    for share, queue in self._backlogs[victim].queues.items()
                    if share.user.party is party
                    if self._is_worth_moving(party, queue, victim, thief)
                )
                if moved or self._recall(party, victim, backlog):
                    party.stocked[victim] = party.stocked.pop(victim)
                    return True
            del party.stocked[victim]
        return False

    def _is_worth_moving(self, party: Party, queue: Queue, victim: Worker, thief: Worker) -> bool:
        """The thief has other work, so it copies only inputs that are small, or stuck."""
        if (task := queue.first()) is None:
            return False
        if victim in self._census.held_up and party not in self._tenancy.holders.get(victim, ()):
            return True
        size = missing_bytes((dep for dep in task.deps if not dep.hot), thief)
        return TRIFLING * size <= task.group.seconds * self._cluster.network_rate

    def _recall(self, party: Party, victim: Worker, backlog: Backlog) -> bool:
        """Keeps the slot for one of its tasks that is queued behind long ones."""
        if victim not in self._census.held_up:
            return False
        thief, queued = backlog.worker, in_order(self._backlogs[victim])[victim.slots :]
        for at, whose in enumerate(self._shares.parties_of(queued)):
            task, ahead = queued[at], victim.slots + at
            if whose is party and self._stealing.recall(task, ahead, victim, thief):
                backlog.awaited = task.key, victim
                self._left_free[thief] = self._backlogs.idle.pop(thief, None)
                return True
        return False

    def has_room(self, task: Task) -> bool:
        """Whether its user may take a slot that nobody else wants."""
        return not self._shares.contested or self._has_room(self._shares.of(task).user)

    def _has_room(self, user: UserShare) -> bool:
        return self._dues.room(user.party) > 0

    def may_go_ahead(self, task: Task, share: Share) -> bool:
        """Whether a task may be queued at a worker out of its party's turn."""
        shares, user, seconds = self._shares, share.user, task.group.seconds
        if user.own.most < inf:
            return False
        if task.options and task.options.urgent:
            return True
        lightness = user.weight / max(shares.heaviest, user.weight)
        is_greedy = user.sent + 1 > self._dues.level * user.weight
        grace = GRACE_SECONDS if lightness < 1 else OVERDUE_SECONDS if is_greedy else inf
        if shares.contested and user.party.owed < -grace:
            return False
        if is_greedy and user.party in self._census.starving:
            return False
        if seconds <= BRIEF_TASK:
            return True
        if shares.contested:
            seconds = user.seconds if seconds == UNKNOWN_SECONDS and user.sent else seconds
            if seconds > SHORT_TASK or self._census.is_bounded(user):
                return False
        return lightness == 1 or user.sent < shares.slots_due(user) + MOST_BURST * lightness

    def may_pass(self, shares: list[Share], worker: Worker) -> list[Share]:
        """Those whose nested tasks may pass a full window: where they could end a deadlock."""
        if not self._shares.contested:
            return shares
        if not (nested := [each for each in shares if each.depth]):
            return nested
        here = self._shares.parties_of(worker.assigned.values())
        waits = bool(worker.seceded)
        return [s for s in nested if s.user.party in here or (waits and self._has_room(s.user))]

    def expect(
        self,
        task: Task,
        key: Hashable,
        queue: Queue,
        places: Callable[[], list[Worker]],
        book: Callable[[Worker], bool],
    ) -> None:
        """This is the first of a queue of tasks that reserve: see `Reserving`."""
        self.foresee([task])
        self._census.reserving[key] = Reserving(self._shares.of(task).user, queue, places, book)

    def admits(self, task: Task, worker: Worker) -> bool:
        """Whether a task that reserves may be sent there now."""
        if not self._shares.contested:
            return True
        share, backlog = self._shares.of(task), self._backlogs[worker]
        if 1 < width_of(task) > share.user.party.most - share.user.party.held:
            return False
        if len(worker.assigned) < worker.slots:
            return not backlog.awaited and self._has_room(share.user)
        if (tenant := backlog.tenant) is share.user.party:
            return True
        is_harmless = task.group.seconds <= BRIEF_TASK
        if tenant and tenant.seconds <= BRIEF_TASK:  # whose queue never lets a slot come free
            rank, party = self._dues.rank, share.user.party
            held = party.held - (party in self._tenancy.holders.get(worker, ()))
            is_due = rank(party, held, False) < rank(tenant, tenant.held - 1, True)
            if is_due and not self._census.is_bounded(share.user):
                return True
        return is_harmless and self.may_go_ahead(task, share)

    def is_guest(self, task: Task, worker: Worker) -> bool:
        return task.key in self._backlogs[worker].urgent

    def booked(self, task: Task, worker: Worker) -> None:
        self._shares.any_wide |= (is_wide := width_of(task) > 1)
        if not self._shares.contested:
            return
        backlog, party = self._backlogs[worker], self._shares.of(task).user.party
        if len(worker.assigned) <= worker.slots:
            self._tenancy.seat(backlog, party)
        elif backlog.tenant and backlog.tenant is not party:
            backlog.put_ahead(task, self._cluster.now)
            if task.group.seconds > BRIEF_TASK:  # or the tenant would be charged for its slot
                backlog.tenant = None
        if is_wide:
            self._tenancy.renew(backlog, self._shares.parties_of(in_order(backlog, worker.slots)))
