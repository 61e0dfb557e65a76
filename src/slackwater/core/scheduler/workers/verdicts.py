"""Gives up a machine that costs more than its loss would, but keeps its copies."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from slackwater.core.replicas.tuning import ONE_LOSS_SECONDS
from slackwater.core.scheduler.base.tuning import MOST_DOUBLINGS, SHUN_SECONDS
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.rescue import has_sick_disk, remake_stranded
from slackwater.core.scheduler.workers.holdups import TOLERATED, Holdup, Holdups
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.scheduler.workers.piling import Piling
from slackwater.core.scheduler.workers.reachability import Reachability
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.core.state.speeds import MOST_NAMED, ONE_SICK_IN
from slackwater.protocol.workers import Awaited

COUNT_SECONDS, COUNT_SECONDS_A_WORKER = 1.0, 1e-3  # whichever is longer
PRICE = 2.0  # times `worker_timeout` on every slot: the longest that it takes to notice a loss
ON_PROBATION = 0.25  # of that price, and for one whose own fetches are so many times as slow
SICK_LINK = 16.0
PROBATION_SECONDS = 600.0  # after a suspension. A further verdict within it doubles the next
LOSS = 0.4  # of the price, for losing all of a machine's workers once
CUT_OFF = 0.6  # and for a task that had to leave it to reach a server
WAITS_HALVE, LOSSES_HALVE = 10.0, 300.0  # seconds in which charges do
LEAST_PARTNERS = 2  # machines, since either end of one link may be to blame
MOST_SPELLS = 4  # times SHUN_SECONDS, in a large fleet, which a relapse costs more than a machine
REMAKING = 3.0  # times what has been lost to it, that making its results again may take
AWAITED_SECONDS = 5.0  # after the last wait for it, past which nothing more is made again
LEAST_STRAINED, SLOWEST = 2, 100.0  # counts in a row, and times as slow, that placement is told of

SICK = "its machine is sick"
SLOW, RELAYED = "bytes move far too slowly to or from it", "most machines can't reach it directly"
LOST, CRAWLING = "it keeps losing its workers", "it crawls"
NO_ROUTE = "its tasks can't reach a server that other machines can"
DISK = "its disk holds up a shuffle"


@dataclass(slots=True)
class _Account:
    """Charges are in seconds of every slot."""

    waits: float = 0.0
    losses: float = 0.0
    lost_for: str = LOST  # the latest of those
    overdue: float = 0.0
    partners: set[str] = field(default_factory=set)  # in those waits
    awaited_for: str = SLOW  # in the latest of them
    rate: float = inf  # bytes a second that it has lately sent, while it was waited for
    awaited_at: float = -inf
    strained: int = 0  # counts in a row in which that was far too few
    lost_at: dict[str, float] = field(default_factory=dict)  # by worker
    verdicts: int = 0  # since its last probation ended
    reason: str = ""
    until: float = -inf  # of its latest suspension
    tried: dict[Worker, set[int]] = field(default_factory=dict)  # its copies that were made again


class Verdicts:
    """Each machine has one account, which outlives its workers' reconnections and restarts.

    It is charged for the time that others lose to it, in waits for its bytes or its own, in overdue
    tasks, and in lost work. Once that passes the price of a loss, all its workers are suspended,
    and what only it holds is made again where that is sooner than reading it.
    """

    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        membership: Membership,
        reachability: Reachability,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._membership = membership
        self._reachability = reachability
        self.holdups = Holdups(cluster)
        self._piling = Piling(cluster, membership)
        self._accounts = defaultdict[str, _Account](_Account)
        self._counted_at = cluster.now

    @property
    def _price(self) -> float:
        return PRICE * self._cluster.settings.worker_timeout

    def heard(self, reader: Worker, news: Awaited) -> None:
        """A sender's own heartbeats may be queued behind the bytes that it is sending."""
        self._membership.hear_all(self._cluster.find_workers(news.answered))
        self.holdups.heard(reader, news)

    def joined(self, worker: Worker) -> None:
        if (account := self._accounts.get(worker.host)) and self._is_suspended(account):
            self._shun(worker, account)

    def lost(self, worker: Worker) -> None:
        """It had tasks or results. Those that were lost just before it are of the same machine."""
        cluster, account = self._cluster, self._accounts[worker.host]
        lately = cluster.now - PROBATION_SECONDS
        is_new = account.lost_at.get(worker.name, -inf) < cluster.now - ONE_LOSS_SECONDS
        account.lost_at = {name: at for name, at in account.lost_at.items() if at > lately}
        account.lost_at[worker.name] = cluster.now
        size = cluster.hosts[worker.host] + sum(n not in cluster.workers for n in account.lost_at)
        if is_new:
            account.losses += LOSS * self._price / max(size, 1)
            account.lost_for = LOST
        if worker.host not in cluster.hosts:
            account.waits = 0.0  # which were for a machine that had gone

    def cut_off(self, host: str) -> None:
        account = self._accounts[host]
        if not self._is_suspended(account):  # or else it was sent there before
            account.losses, account.lost_for = account.losses + CUT_OFF * self._price, NO_ROUTE

    def tick(self) -> None:
        cluster = self._cluster
        self._piling.tick()
        interval = max(COUNT_SECONDS, COUNT_SECONDS_A_WORKER * len(cluster.workers))
        if (seconds := cluster.now - self._counted_at) < interval:
            return
        self._counted_at = cluster.now
        holdups = defaultdict[str, list[Holdup]](list)
        owed = {host: account.waits for host, account in self._accounts.items()}
        suspended = {host for host, each in self._accounts.items() if self._is_suspended(each)}
        for each in self.holdups.count(seconds, suspended):
            if not (each.is_alone and owed.get(min(each.partners), 0) > owed.get(each.host, 0) + 1):
                holdups[each.host].append(each)
        seconds = min(seconds, 2 * interval)  # the rest was the scheduler's own stall
        for worker in cluster.workers.values():
            if worker.overdue:
                slots = worker.slots * cluster.hosts[worker.host]
                self._accounts[worker.host].overdue += worker.overdue / slots
                worker.overdue = 0.0
        for host in dict.fromkeys([*self._accounts, *holdups]):
            self._charge(host, holdups.get(host, []), seconds)
        for host, account in sorted(self._accounts.items(), key=lambda each: -each[1].waits):
            if (reason := self._complaint(host, account)) and self._may_give_up(host, account):
                self._suspend(host, account, reason)
            if self._is_suspended(account) or has_sick_disk(cluster, host):
                self._work_around(host, account)
            elif self._is_settled(account):
                del self._accounts[host]
            else:
                account.tried.clear()

    def _charge(self, host: str, holdups: list[Holdup], seconds: float) -> None:
        account = self._accounts[host]
        if account.reason and not self._is_suspended(account):  # it has served its time
            account.waits, account.reason = 0.0, ""
        account.losses /= 2 ** (seconds / LOSSES_HALVE)
        account.overdue /= 2 ** (seconds / WAITS_HALVE)
        self._time_sending(host, account, [each for each in holdups if each.is_sender])
        worst = max(holdups, key=lambda each: each.share, default=None)
        is_spared = self._cluster.speeds.has_sent_slowly(host)  # so a lull shows nothing
        if worst is None or not worst.share:
            account.waits /= 1 if is_spared else 2 ** (seconds / WAITS_HALVE)
        else:
            account.waits = max(account.waits + worst.share * seconds, 0.0)
            account.awaited_for = (
                RELAYED if worst.is_relayed else CRAWLING if worst.is_halting else SLOW
            )
        if worst and (worst.share > 0 or worst.rate * TOLERATED < worst.usual):
            account.partners |= worst.partners
        elif account.waits < self._price * ON_PROBATION / 4:
            account.partners.clear()

    def _time_sending(self, host: str, account: _Account, holdups: list[Holdup]) -> None:
        """Placement is told long before any verdict, as it only moves work that has not begun."""
        for each in holdups[:1]:
            account.awaited_at = self._cluster.now
            account.rate = each.rate if account.rate == inf else (account.rate + each.rate) / 2
        late = next((each for each in holdups if not each.is_relayed), None)
        if late is None or late.rate * TOLERATED > late.usual:
            account.strained = 0
        elif len(late.partners) >= LEAST_PARTNERS:
            account.strained += 1
            if account.strained >= LEAST_STRAINED:
                times = late.usual / max(account.rate, late.usual / SLOWEST)
                self._cluster.speeds.sends_slowly(host, max(times, TOLERATED), late.is_reading)

    def _complaint(self, host: str, account: _Account) -> str:
        is_timed = self._cluster.speeds.timed_links.get(host, 1.0) >= SICK_LINK
        price = self._price * (ON_PROBATION if account.verdicts or is_timed else 1.0)
        partners = (self._accounts.get(each) for each in account.partners)
        sound = sum(each is None or not self._is_suspended(each) for each in partners)
        is_disk = has_sick_disk(self._cluster, host)  # which needs no such proof
        if account.waits >= price and sound >= LEAST_PARTNERS and not is_disk:
            return account.awaited_for
        if account.overdue >= price:
            return CRAWLING
        if account.losses >= price:  # what befalls every machine is the fault of none
            alike = sum(each.losses > account.losses / 2 for each in self._accounts.values())
            return account.lost_for if alike <= self.most_sick else ""
        return ""

    @property
    def most_sick(self) -> int:
        machines = len(self._cluster.hosts)
        return min(max(-(-machines // ONE_SICK_IN), 2), (machines - 1) // 2)

    def _may_give_up(self, host: str, account: _Account) -> bool:
        """One that is silent is about to be lost, or else is judged when it is heard again."""
        if self._is_suspended(account) or all(each.silent for each in self._workers(host)):
            return False
        present = (each for host, each in self._accounts.items() if host in self._cluster.hosts)
        return sum(map(self._is_suspended, present)) < self.most_sick

    def _suspend(self, host: str, account: _Account, reason: str) -> None:
        cluster = self._cluster
        spells = min(-(-len(cluster.hosts) // ONE_SICK_IN), MOST_SPELLS)
        account.until = cluster.now + SHUN_SECONDS * spells * 2**account.verdicts
        account.verdicts = min(account.verdicts + 1, MOST_DOUBLINGS)
        account.reason = reason
        account.losses = account.overdue = 0.0
        for worker in self._workers(host):
            self._shun(worker, account)
        for job in cluster.jobs.values():
            if job.runnable and len(job.slowed_by) < MOST_NAMED:
                job.slowed_by[host] = f"{host}, which was suspended: {reason}"

    def _shun(self, worker: Worker, account: _Account) -> None:
        self._membership.shun(worker, f"{SICK}: {account.reason}", account.until)

    def _work_around(self, host: str, account: _Account) -> None:
        cluster, workers = self._cluster, self._workers(host)
        is_suspended = self._is_suspended(account)
        for worker in workers if is_suspended else ():
            worker.missed |= worker.shunned and self._membership.is_asked_for(worker)
        if account.awaited_at < cluster.now - AWAITED_SECONDS:
            return
        if account.waits <= (0 if is_suspended else self._price * ON_PROBATION):
            return
        is_disk = account.reason == DISK or not is_suspended
        for worker in () if is_disk else workers:
            self._reachability.avoid(worker, account.until)
        tried = account.tried = {each: account.tried.get(each, set()) for each in workers}
        budget = REMAKING * account.waits * cluster.slots
        remade = remake_stranded(cluster, self._lifecycle, tried, account.rate, budget, is_disk)
        if remade and not is_suspended:  # its own gathering is as slow, and so is making room
            self._suspend(host, account, DISK)

    def _is_suspended(self, account: _Account) -> bool:
        return self._cluster.now < account.until

    def _is_settled(self, account: _Account) -> bool:
        if self._cluster.now > account.until + PROBATION_SECONDS:
            account.verdicts = 0
        owed = account.waits + account.losses + account.overdue
        return not (account.verdicts or account.partners) and owed < self._price / 1_000

    def _workers(self, host: str) -> Iterable[Worker]:
        return [each for each in self._cluster.workers.values() if each.host == host]
