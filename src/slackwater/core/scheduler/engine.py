"""The scheduler's parts that run tasks and keep results, wired together."""

from __future__ import annotations

import operator
from collections.abc import Callable
from functools import partial
from itertools import islice
from statistics import median
from typing import Any

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.bequests import Bequests
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.manager import Guard, Manager
from slackwater.core.replicas.orders import Orders
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler import invariants
from slackwater.core.scheduler.accounts import Accounts
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.last_work import LastWork
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.storing import Storing
from slackwater.core.scheduler.tasks.batches import Batches
from slackwater.core.scheduler.tasks.capacity import Capacity
from slackwater.core.scheduler.tasks.delivery import Delivery
from slackwater.core.scheduler.tasks.draws import Draws
from slackwater.core.scheduler.tasks.exchanges import Exchanges
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.forgetting import Forgetting
from slackwater.core.scheduler.tasks.gangs import Gangs
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.intents import Intents
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.scheduler.tasks.keeping import Keeping
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.outcomes import Outcomes
from slackwater.core.scheduler.tasks.rescue import remake_awaited, remake_silent
from slackwater.core.scheduler.tasks.retries import Retries
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.second_runs import SecondRuns
from slackwater.core.scheduler.tasks.setbacks import Setbacks
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.scheduler.workers.environments import Environments
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.scheduler.workers.misfits import Misfits
from slackwater.core.scheduler.workers.post_office import PostOffice
from slackwater.core.scheduler.workers.printing import Printing
from slackwater.core.scheduler.workers.probes import Probes
from slackwater.core.scheduler.workers.reachability import Reachability
from slackwater.core.scheduler.workers.recording import Recording
from slackwater.core.scheduler.workers.recovery import Recovery
from slackwater.core.scheduler.workers.verdicts import Verdicts
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Facts
from slackwater.core.state.notes import note_seen, note_timed
from slackwater.core.state.records import Result, Worker
from slackwater.protocol import workers
from slackwater.protocol.base import Output, ScriptEnded
from slackwater.protocol.exchanges import SectionSizes, Stalled
from slackwater.protocol.intents import Intent
from slackwater.protocol.observing import Probed, Seen, Spent, Timed
from slackwater.protocol.plugins import PluginState
from slackwater.protocol.post import GetByPost, Posted
from slackwater.protocol.store import Deposited, Unserved
from slackwater.protocol.tasks import Acted, Crawling, Recorded, Renew, Restarting
from slackwater.protocol.truces import Farewell, Fenced, Heeded

# Between the parts of a cycle that look at each worker: the surveys, and the policies while a job
# runs and while none does. See journal/routine-reports.md.
SURVEY_SECONDS_A_WORKER, POLICY_SECONDS_A_WORKER, REST_SECONDS_A_WORKER = 3.5e-4, 2.25e-4, 5e-4
# While work waits for the scheduler so long, both rest for longer, and so does all that can wait.
PRESSING_LAG, PRESSED_SECONDS_A_WORKER = 0.1, 8.5e-4
WEAKENED_AT_ONCE = 50_000
SAMPLED_RATES = 128  # workers whose measured network rate stands for the cluster's


class Engine:
    """Takes workers' events and the passing of time. It knows nothing of links or the disk.

    Its owner calls `advance` after each group of events and while `busy`, `tick` on every
    tick, and `cycle` once a policy interval. What it decides is left in the peers' outboxes.
    """

    def __init__(
        self, cluster: Cluster, policies: list[Policy], guard: Guard = operator.call
    ) -> None:
        self.cluster = cluster
        self.copies_settled = False  # an order may have been waiting for this; the owner resets it
        self._rested = self._placed = self._surveyed = 0.0
        self._saturated = False  # workers were left waiting for their turn to be given work
        self.quota = Quota(cluster)
        self.transfers = transfers = Transfers(cluster)
        self.arbiter = arbiter = Arbiter(cluster, transfers)
        self.bequests = bequests = Bequests(cluster)
        self.manager = manager = Manager(cluster, arbiter, policies, guard)
        self.placement = placement = Placements(cluster, by_memory=bool(policies))
        self.facts = facts = Facts(cluster)
        self.reservations = reservations = Reservations(cluster, placement)
        self.states = states = Transitions(cluster, placement, reservations, transfers)
        checkpoints = manager.checkpoints
        checkpoints.unneeded = states.unneeded.append
        self.leases = states.strays.leases
        self.failures = failures = Failures(cluster, facts, states, self.quota)
        forgetting = Forgetting(cluster, states)
        self._contents = forgetting.contents
        self.lifecycle = lifecycle = Lifecycle(cluster, states, failures, forgetting)
        checkpoints.hedge = partial(remake_silent, cluster, lifecycle)
        self.environments = Environments(cluster, placement, reservations, lifecycle, failures)
        self.gangs = gangs = Gangs(cluster, states, lifecycle, reservations)
        self.generations = generations = Generations(cluster, facts, states, lifecycle, failures)
        self.exchanges = states.exchanges = Exchanges(
            cluster, states, generations, failures, arbiter
        )
        self.exchanges.used_up = checkpoints.exchange_ended
        self.saving = saving = Saving(cluster, facts, lifecycle, self.quota)
        self.keeping = keeping = Keeping(cluster, facts, self.quota, saving)
        self.delivery = Delivery(cluster, facts, lifecycle, failures, saving)
        self.batches = Batches(cluster, facts, lifecycle, failures, forgetting, gangs)
        self.capacity = capacity = Capacity(cluster, states, failures, placement, reservations)
        gangs.has_room, capacity.fetching = capacity.admits_ranks, lifecycle.fetching
        gangs.ended = capacity.quota.gang_ended
        self.setbacks = Setbacks(cluster, states.chores, failures)
        self.probes = Probes(cluster)
        self.printing, self.recording = Printing(cluster), Recording(cluster)
        self.claims = claims = Claims(
            cluster, states, lifecycle, failures, generations, transfers, keeping.precedence
        )
        self.storing = storing = Storing(
            cluster, arbiter, claims, failures.absences, forgetting.contents
        )
        self.draws = draws = Draws(cluster, facts, failures)
        self.recovery = Recovery(
            cluster,
            lifecycle,
            failures,
            generations,
            forgetting,
            claims,
            states.strays,
            states.waits,
            draws,
            keeping,
            states.once,
        )
        self.membership = members = Membership(
            cluster,
            lifecycle,
            failures,
            claims,
            placement,
            reservations,
            states.strays,
            [
                arbiter.left,
                transfers.left,
                self.exchanges.left,
                bequests.left,
                checkpoints.left,
                storing.deposits.left,
            ],
        )
        self.accounts = Accounts(
            cluster, self.quota, capacity.held_back, placement.idle_slots, members.silence
        )
        self.reachability = Reachability(cluster, lifecycle, members, transfers, arbiter)
        self.verdicts = Verdicts(cluster, lifecycle, members, self.reachability)
        members.charge = self.verdicts.lost
        self.orders = Orders(
            cluster, arbiter, bequests, members, failures.absences.larger_worker, storing
        )
        self.last_work = LastWork(cluster, placement)
        self.reservations.is_last_work = self.last_work.takes
        self.orders.is_awaited = self.last_work.is_awaited
        self.second_runs = SecondRuns(
            cluster, states, lifecycle, failures, generations, saving, placement
        )
        self.second_runs.say = self.printing.say
        self.retries = Retries(cluster, states, lifecycle, failures, checkpoints)
        self.outcomes = outcomes = Outcomes(
            cluster,
            states,
            lifecycle,
            generations,
            claims,
            capacity,
            arbiter,
            manager,
            gangs,
            saving,
            facts,
            draws,
            keeping,
            self.second_runs,
            self.retries,
        )
        self.intents = Intents(cluster, facts)
        self.misfits = Misfits(cluster, members, self.verdicts)
        outcomes.failed_on, self.retries.steer = self.misfits.failed, self.misfits.retried
        members.lost_with, outcomes.reroutes = self.misfits.lost, self.misfits.reroutes
        self.retries.enlist = gangs.add
        claims.erred, claims.saving = outcomes.erred, saving
        self._handlers: dict[type, Callable[[Worker, Any], object]] = {
            workers.Done: outcomes.done,
            workers.Erred: outcomes.erred,
            workers.Returned: outcomes.returned,
            workers.Seceded: outcomes.seceded,
            Acted: lambda _, acted: self.keeping.acted(acted.key),
            Crawling: lambda it, news: placement[it.environment].crawlers.reported(it, news),
            workers.Describe: outcomes.describe,
            Restarting: self.second_runs.offspring.restarting,
            Intent: self.intents.declared,
            Recorded: self.recording.asked,
            ScriptEnded: lambda _, ended: self.recording.script_ended(ended),
            Renew: self.leases.renew,
            Heeded: self.leases.heeded,
            Farewell: lambda worker, _: self.leases.surrendered(worker),
            Fenced: self.leases.juries.fenced,
            workers.Spilled: claims.spilled,
            workers.Damaged: partial(outcomes.undoing.damaged, claims.damaged),
            workers.Declined: self._declined,
            workers.Bequest: bequests.listed,
            workers.Inherited: bequests.inherited,
            workers.Fetched: self._fetched,
            workers.Locate: self._locate,
            workers.Offer: manager.offered,
            workers.Vouched: arbiter.vouched,
            Deposited: storing.deposits.answered,
            Unserved: storing.unserved,
            workers.Health: members.heartbeat,
            Spent: self.accounts.spent,
            workers.Unanswered: self.misfits.unanswered,
            workers.Halted: self.verdicts.holdups.halted,
            workers.Awaited: self.verdicts.heard,
            SectionSizes: self.exchanges.measured,
            Stalled: self.exchanges.stalled,
            GetByPost: (post := PostOffice(cluster)).asked,
            Posted: post.answered,
            Seen: lambda worker, seen: note_seen(cluster, worker, seen),
            Timed: lambda worker, timed: note_timed(cluster, worker, timed),
            Probed: self.probes.answered,
            Output: self.printing.printed,
            PluginState: lambda it, state: cluster.plugins.heard(it.name, it.process, state),
        }

    @property
    def busy(self) -> bool:
        is_sending = (self.placement.busy or self.reservations.busy) and self._may_send
        parts_busy = self.lifecycle.busy or is_sending
        return (parts_busy or bool(self.cluster.struck)) and not self.cluster.recovering

    @property
    def _may_send(self) -> bool:
        """A task whose end could not be put on record might have to run again."""
        return not self.cluster.history.error

    def folder_is_old(self) -> None:
        """The state folder is an earlier copy."""
        self.states.once.folder_is_old()
        self.second_runs.restored.folder_is_old()
        self.storing.note_restore()

    def with_contents(self, results: list[Result]) -> list[Result]:
        return results + [each for result in results for each in self._contents.get(result, ())]

    def worker_joins(self, hello: workers.Register) -> tuple[Worker, Chore]:
        """It has joined once that chore is over. No other may begin to until then."""
        worker = self.membership.introduce(hello)
        return worker, self._join(worker, hello)

    def _join(self, worker: Worker, hello: workers.Register) -> Chore:
        self.recording.joining(hello)
        self.recovery.joined(hello)
        self.draws.heard_late(hello.drew)
        for task in self.states.once.joining(hello):
            self.gangs.returned(task, worker)
        self.keeping.note_missed(hello.reports, self.states.strays.was_given_up(hello.name))
        # The new inventory goes on record first, so that nothing it has is called lost.
        for _ in self.claims.inventory(worker, hello.inventory, hello.running):
            self.keeping.keep_accepted()  # in the same write as their checksums
            yield
        self.membership.join(worker, hello)
        self.verdicts.joined(worker)
        self.leases.joined(worker, hello)
        self.keeping.catch_up()
        for key, checksum in hello.set_aside:
            self.failures.absences.set_aside(worker, key, checksum)
        if worker.resources:
            self.reservations.offered(worker)

    def on(self, kind: type, handler: Callable[[Worker, Any], object]) -> None:
        """For a kind of workers' message that a part above this one takes."""
        self._handlers[kind] = handler

    def worker_said(self, worker: Worker, messages: list[workers.FromWorker]) -> None:
        if not worker.alive:
            return
        self.membership.hear(worker)
        if self.cluster.recovering:
            self.claims.withdraw(worker, messages)
        for message in messages:
            if (handler := self._handlers.get(type(message))) is not None:
                handler(worker, message)

    def _fetched(self, worker: Worker, fetched: workers.Fetched) -> None:
        self.claims.fetched(worker, fetched)
        self._fetch_ended(worker, fetched)
        self.copies_settled |= not self.arbiter.coming

    def _declined(self, worker: Worker, declined: workers.Declined) -> None:
        self.bequests.declined(worker, declined.key)
        self._fetch_ended(worker, declined)

    def _fetch_ended(self, worker: Worker, end: workers.Fetched | workers.Declined) -> None:
        self.transfers.end(worker, end.key)
        self.arbiter.answered(worker, end.key)

    def _locate(self, worker: Worker, locate: workers.Locate) -> None:
        if locate.lagging:
            self.verdicts.holdups.lagged(worker, locate.key)
        if not (
            self.bequests.locate(worker, locate)
            or self.reachability.gives_up(worker, locate)
            or self.exchanges.locate(worker, locate)
        ):
            self.reachability.locate(worker, locate)

    def advance(self, behind: bool = False) -> None:
        """`behind` means that the driver has further reports waiting."""
        self.lifecycle.chores.spent = 0
        if self.cluster.recovering:
            return self.delivery.report_revived()  # before a `retry` is acknowledged
        if self.placement.has_new_pool:
            self.environments.advance()
        self.lifecycle.advance()
        if not (behind or self._saturated):  # or else they go with the next work, or the next tick
            self.cluster.send_frees()
        if self._may_send:
            self._send_work(behind)
        self.delivery.advance()
        self.recording.advance()
        self.arbiter.advance()
        self._saturated = self.placement.busy and self._may_send

    def _send_work(self, behind: bool) -> None:
        self.outcomes.start(self.placement.assignments(behind))
        if self.cluster.retiring:
            self.outcomes.start(self.last_work.assignments())
        if self.reservations.busy:
            booked = self.reservations.assignments()
            self.outcomes.start_reserved(booked, set(filter(self.reservations.goes_ahead, booked)))
            self.membership.fit_wide_tasks()
        self.placement.steal()

    def validate(self) -> None:
        """Checks the invariants, unless work that would restore them is still queued."""
        if self.lifecycle.is_settled and not (self.cluster.recovering or self.recovery.is_ending):
            states, again = self.states, self.second_runs
            owners = states.waits, states.strays, states.reruns, again.offspring, again.restored
            invariants.validate(self.cluster, [wait for each in owners for wait in each.waits()])

    def tick(self) -> None:
        cluster = self.cluster
        if cluster.recovering:
            if not self.storing.ask_witness():
                self.recovery.end_if_ready()
        else:
            self.outcomes.start_reserved(self.gangs.tick())
            self.accounts.tick()
            self.saving.tick()
            if self.storing.is_on:
                self.storing.tick()
            self.capacity.tick()
            cluster.send_frees()
            keys = list(islice(cluster.weakened, WEAKENED_AT_ONCE))
            self.orders.tick(weakened := list(map(cluster.weakened.pop, keys)))
            self.manager.changed.extend(weakened)

    def cycle(self, elapsed: float) -> None:
        cluster = self.cluster
        before = self.membership.listening
        self.membership.tick(elapsed)
        self.leases.tick()
        spared = PRESSED_SECONDS_A_WORKER * len(cluster.workers) * (cluster.lag > PRESSING_LAG)
        rest = max(SURVEY_SECONDS_A_WORKER * len(cluster.workers), spared)
        if surveys := cluster.now >= self._surveyed + rest:
            self._surveyed = cluster.now
            self.accounts.survey()
        self.accounts.cycle()
        self.printing.cycle()
        if cluster.recovering:
            self.recovery.pass_time(elapsed)
            return
        self.recovery.tick()
        self.arbiter.tick()
        self.lifecycle.tick()
        self.second_runs.offspring.tick()
        self.second_runs.restored.tick()
        if surveys or not spared:
            self.second_runs.cycle()
        self.failures.tick(self.membership.listening - before)
        for task in self.reservations.tick():
            self.states.wait_again(task)
        if surveys or not spared:
            self.verdicts.tick()
        self.reachability.tick()
        self.exchanges.tick()
        self.generations.tick()
        self.retries.tick()
        if surveys:
            self.misfits.tick()
        if self.storing.is_on:
            self.storing.cycle(self.capacity.holds_any_back)
        self.capacity.cycle(elapsed)
        self.setbacks.cycle(self.capacity.quota.is_crowded)
        self.environments.tick()
        if cluster.now - self._placed >= max(rest, 2 * cluster.linger):  # little is new any sooner
            self._placed = cluster.now
            self.placement.tick()
        remake_awaited(cluster, self.lifecycle)
        is_at_rest = not (self.accounts.any_running or self.manager.has_news)
        each = REST_SECONDS_A_WORKER if is_at_rest else POLICY_SECONDS_A_WORKER
        if cluster.now < self._rested + max(each * len(cluster.workers), cluster.linger, spared):
            return
        self._rested = cluster.now
        sample = islice(cluster.workers.values(), SAMPLED_RATES)
        if measured := [rate for worker in sample if (rate := worker.health.network_rate)]:
            cluster.network_rate = median(measured)
        if self.manager.policies:
            room = sum(worker.health.room for worker in cluster.workers.values())
            cluster.room = room + cluster.idle_replica_bytes()
        self.manager.cycle()
