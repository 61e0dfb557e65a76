"""Counts the slots that each party holds, and says which party may queue tasks at each worker.

That is the worker's *tenant*. Its queued task takes the next free slot without the scheduler, so a
tenant keeps a worker at no cost. A worker with none has only as many tasks as slots.
"""

from __future__ import annotations

from itertools import islice
from math import inf

from slackwater.core.scheduler.placement.backlogs import Backlog
from slackwater.core.scheduler.placement.constraints import width_of
from slackwater.core.scheduler.placement.dues import Dues
from slackwater.core.scheduler.placement.shares import Party, Shares
from slackwater.core.scheduler.placement.tuning import BRIEF_TASK, NEARLY_DUE, SHORT_TASK, SOON_FREE
from slackwater.core.state.records import Task, Worker


def in_order(backlog: Backlog, count: int | None = None) -> list[Task]:
    """A worker's window, with the tasks that it should be running first."""
    worker, urgent = backlog.worker, backlog.urgent
    if urgent and worker.busy_since > backlog.urgent_since:  # so a slot has come free for them
        return sorted(worker.assigned.values(), key=lambda task: task.key not in urgent)[:count]
    return list(islice(worker.assigned.values(), count))


class Tenancy:
    """The only writer of `Party.held`."""

    def __init__(self, shares: Shares, dues: Dues) -> None:
        self._shares = shares
        self._dues = dues
        self.holders: dict[Worker, list[Party]] = {}  # one for each slot that is held

    def forget(self, workers: list[Worker]) -> None:
        """The runs of a lost one may go on until its lease ends, so they count towards a most."""
        for worker in workers:
            strays = () if worker.alive else worker.strays.values()
            users = (self._shares.of(e.task).user for e in strays if e.task and e.takes_slot)
            going_on = [each.own for each in users if each.own.most < inf]
            self._replace(worker, going_on[: worker.all_slots])
            if not going_on:
                self.holders.pop(worker, None)

    def vacate(self, backlog: Backlog) -> list[Party]:
        """A slot is free there. Returns who held its slots before."""
        backlog.tenant = None
        return self._hold(backlog.worker, self._shares.parties_of(in_order(backlog)))

    def seat(self, backlog: Backlog, party: Party) -> None:
        """A party has been given a slot. It becomes the tenant if it may have the others too."""
        worker = backlog.worker
        running = self._shares.parties_of(in_order(backlog, worker.slots))
        backlog.tenant = None
        self._hold(worker, running)
        if len(running) == worker.slots and self._may_take_over(party, running):
            backlog.tenant = party
            self._count(backlog, running)

    def renew(self, backlog: Backlog, running: list[Party]) -> None:
        """Counts a worker afresh, as users may have changed parties."""
        tenant, window = backlog.tenant, backlog.worker.assigned.values()
        if tenant and tenant not in running and tenant not in self._shares.parties_of(window):
            is_whole = bool(running) and running.count(running[0]) == backlog.worker.slots
            tenant = backlog.tenant = running[0] if is_whole else None
        self._count(backlog, running)
        if tenant and self._dues.room(tenant) < 0:
            backlog.tenant = None

    def _may_take_over(self, party: Party, running: list[Party]) -> bool:
        others = [each for each in running if each is not party]
        if len(others) > self._dues.room(party):
            return False
        if not others or party.held + len(others) <= min(self._dues.due(party), party.wanted):
            return True
        if 2 * len(others) <= len(running) and not self._dues.price:
            # Or two parties could each have half of every worker, and neither a queue.
            rest = ((each, each.held - others.count(each)) for each in others)
            if all(n >= max(NEARLY_DUE * self._dues.due(each), each.least) for each, n in rest):
                return True
        # Brief tasks are slow without a queue, and soon give back a slot that is not theirs.
        is_owed = all(each.seconds > SHORT_TASK or each.owed <= party.owed for each in others)
        return 0 < party.seconds <= BRIEF_TASK and is_owed

    def _count(self, backlog: Backlog, running: list[Party]) -> None:
        """A party with a most is charged for every slot that its queued tasks could take."""
        worker, tenant = backlog.worker, backlog.tenant
        if tenant and tenant.most < inf:
            running = [each for each in running if each is not tenant] + [tenant] * worker.slots
        elif tenant and running.count(tenant) < len(running):
            is_leaving = [each.most == inf and each.seconds <= SOON_FREE for each in running]
            running = [tenant if is_leaving[at] else each for at, each in enumerate(running)]
        elif not tenant and self._shares.any_limited:
            queued = self._shares.parties_of(in_order(backlog)[worker.slots :])
            for party in {each for each in queued if each.most < inf}:
                more = min(queued.count(party), worker.slots - running.count(party))
                running = running + [party] * more
        self._hold(worker, running)

    def _hold(self, worker: Worker, holders: list[Party]) -> list[Party]:
        """A wide task holds its further slots too, from when it is sent."""
        if self._shares.any_wide:
            further = [task for task in worker.assigned.values() for _ in range(1, width_of(task))]
            holders = holders + self._shares.parties_of(further)
        return self._replace(worker, holders)

    def _replace(self, worker: Worker, holders: list[Party]) -> list[Party]:
        former = self.holders.get(worker, [])
        if holders != former:
            self.holders[worker] = holders
            self._dues.held += len(holders) - len(former)
            for party in former:
                party.held -= 1
            for party in holders:
                party.held += 1
        return former
