"""The scheduler's parts that run tasks and keep results, wired together."""

from __future__ import annotations

import operator
from itertools import islice
from statistics import median

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.manager import Guard, Manager
from slackwater.core.replicas.orders import Orders
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler.batches import Batches
from slackwater.core.scheduler.delivery import Delivery
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.membership import Membership
from slackwater.core.scheduler.outcomes import Outcomes
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.runs import describe
from slackwater.core.scheduler.stealing import Stealing
from slackwater.core.scheduler.turns import Turns
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol import workers
from slackwater.protocol.base import Output

REMEMBERED_JOBS = 1_000
SAMPLED_RATES = 64  # workers whose measured network rate stands for the cluster's


class Engine:
    """Takes workers' events and the passing of time. It knows nothing of links or the disk.

    Its owner calls `advance` after each group of events and while `busy`, `tick` on every
    tick, and `cycle` once a policy interval. What it decides is left in the peers' outboxes.
    """

    def __init__(
        self,
        cluster: Cluster,
        history: History,
        policies: list[Policy],
        guard: Guard = operator.call,
    ) -> None:
        self.cluster = cluster
        self.copies_settled = False  # an order may have been waiting for this; the owner resets it
        self.transfers = transfers = Transfers(cluster)
        self.arbiter = arbiter = Arbiter(cluster, transfers)
        self.manager = manager = Manager(cluster, arbiter, policies, guard)
        self.placement = placement = Placement(cluster, by_memory=bool(policies))
        self.turns = Turns()
        self.stealing = Stealing(cluster, placement)
        self.lifecycle = lifecycle = Lifecycle(cluster, history, placement, transfers.gone)
        self.delivery = Delivery(cluster, history, lifecycle)
        self.batches = Batches(cluster, history, lifecycle)
        self.membership = members = Membership(
            cluster, history, lifecycle, placement, transfers, arbiter
        )
        self.orders = Orders(cluster, history, arbiter, members.reinstate)
        self.outcomes = Outcomes(
            cluster, history, lifecycle, placement, members, transfers, arbiter, manager
        )

    @property
    def busy(self) -> bool:
        hungry = self.placement.hungry or self.turns.waiting
        return not self.cluster.recovering and (self.lifecycle.busy or bool(hungry))

    def worker_joined(self, hello: workers.Register) -> Worker:
        return self.membership.join(hello)

    def worker_left(self, worker: Worker) -> None:
        self.membership.link_closed(worker)

    def worker_said(self, worker: Worker, messages: list[workers.FromWorker]) -> None:
        if not worker.alive:
            return
        outcomes = self.outcomes
        self.membership.hear(worker)
        if self.cluster.recovering:
            self.membership.overhear(worker, messages)
        for message in messages:
            match message:
                case workers.Done():
                    outcomes.done(worker, message)
                case workers.Health():
                    if message != worker.health or not worker.open:
                        self.membership.health(worker, message)
                case workers.Locate():
                    outcomes.locate(worker, message)
                case workers.Fetched():
                    outcomes.fetched(worker, message)
                    self.copies_settled |= not self.arbiter.coming
                case workers.Spilled():
                    outcomes.spilled(worker, message)
                case workers.Returned():
                    for task in filter(None, map(worker.assigned.get, message.keys)):
                        self.placement.unassign(task, worker)
                        self.stealing.returned(task)
                case workers.Describe():
                    # Always answered, as the worker's whole queue waits behind it.
                    described = worker.assigned.get(message.key)
                    recall = workers.Recall([message.key], stop=True)
                    self.cluster.tell(worker, describe(described) if described else recall)
                case workers.Declined():
                    outcomes.fetch_ended(worker, message.key)
                case workers.Offer():
                    self.manager.offered(worker, message)
                case workers.Vouched():
                    self.arbiter.vouched(worker, message)
                case workers.Erred():
                    outcomes.erred(worker, message)
                case workers.Damaged():
                    outcomes.damaged(worker, message)
                case Output():
                    if printing := worker.assigned.get(message.key):
                        self.cluster.reply(printing.group.session, message)

    def advance(self, behind: bool = False) -> None:
        """`behind` means that the driver has further reports waiting."""
        if self.cluster.recovering:
            return
        self.lifecycle.advance()
        self.turns.admit(self.placement.hungry, self.cluster.now, behind)
        self.placement.dispatch()
        if not self.turns.waiting:  # or tasks would be moved for a delay that is the scheduler's
            self.stealing.balance()
        self.delivery.advance()
        self.arbiter.advance()

    def tick(self) -> None:
        cluster = self.cluster
        if not cluster.recovering:
            self.orders.tick(cluster.weakened.values())
            self.manager.changed.extend(cluster.weakened.values())
            cluster.weakened.clear()
        self.membership.end_recovery_if_ready()

    def cycle(self, elapsed: float) -> None:
        cluster = self.cluster
        self.membership.tick(elapsed)
        if cluster.recovering:
            return
        self.arbiter.tick()
        self.outcomes.tick(elapsed)
        self.placement.spread_idle()
        rates = (worker.health.network_rate for worker in cluster.workers.values())
        if measured := list(islice(filter(None, rates), SAMPLED_RATES)):
            cluster.network_rate = median(measured)
        if self.manager.policies:
            cluster.room = sum(worker.health.room for worker in cluster.workers.values())
            cluster.room += cluster.idle_replica_bytes()
        self.manager.cycle()
        if (excess := len(cluster.jobs) - REMEMBERED_JOBS) > 0:
            for job in list(islice((job for job in cluster.jobs.values() if not job.live), excess)):
                del cluster.jobs[job.id], job.session.jobs[job.number]
