"""The scheduler's state machine: events in through `handle`, and effects out through `ready`."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable
from math import inf
from typing import Any, TypeVar, cast

from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.manager import Guard
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.base.events import Event, Lead, Ready, Write
from slackwater.core.scheduler.clients.clients import Clients
from slackwater.core.scheduler.clients.intake import Intake
from slackwater.core.scheduler.clients.questions import Questions
from slackwater.core.scheduler.clients.reports import Reports
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.interlude import Interlude
from slackwater.core.scheduler.links import Links
from slackwater.core.scheduler.naming.coordination import Coordination
from slackwater.core.scheduler.naming.fencing import is_beside
from slackwater.core.scheduler.naming.names import Names
from slackwater.core.scheduler.placement.windows import size_windows, time_round_trip
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact
from slackwater.core.state.history import encode
from slackwater.core.state.records import Result
from slackwater.core.state.stored import Row, Shelf
from slackwater.protocol.base import Cause, Failure, session_of
from slackwater.protocol.coordination import Process
from slackwater.protocol.transfers import Put

T = TypeVar("T")

TICK_SECONDS = 0.025
LONGEST_TICK = 0.25  # a longer gap was the scheduler's own stall, and counts against no one
ACK_SECONDS = 0.05  # for which changes are gathered into one write, unless a client is waiting
RECORD_SECONDS = 0.1  # the same, for facts that no client waits on
SWEEP_SECONDS = 5.0  # between looks for unused versions of files
STUCK_SECONDS = 10.0  # a standby takes over from such a disk sooner
STUCK = f"has waited over {STUCK_SECONDS:g} s for a write to its state folder"


def _own_copy(result: Result) -> events.OwnCopy:
    shelf = (Shelf.BATCH if result.task.payload else None) if result.literal else Shelf.FACTS
    return events.OwnCopy(result.key, result.checksum, result.batch.key, shelf)


def _is_lost(result: Result) -> bool:
    return result.task.failure is not None and result.task.failure.cause is Cause.LOST


class SchedulerMachine:
    """Does no I/O and reads no clock. Its driver calls `ready` after each group of events.

    It starts from a journal's rows. With `standby` it only replays further ones, until `Lead`.
    """

    def __init__(
        self,
        settings: SchedulerSettings,
        now: float,
        rows: Iterable[Row],
        policies: list[Policy],
        guard: Guard = operator.call,
        standby: bool = False,
    ) -> None:
        self.cluster = cluster = Cluster(settings, now)
        self.engine = engine = Engine(cluster, policies, guard)
        self.durable = durable = Durable(engine)
        self.names = names = Names(cluster, durable)
        engine.storing.may_be_old = lambda: names.awaits_witnesses
        engine.storing.found_old = engine.folder_is_old
        self.reports = reports = Reports(engine, durable)
        self.questions = questions = Questions(engine, durable, names, reports)
        intake = Intake(engine, durable, names, questions.recall)
        self.coordination = coordination = Coordination(
            cluster, durable, engine.quota, names, engine.states.strays
        )
        questions.recall.heritage.waiting = coordination.waiting
        self.clients = Clients(engine, durable, intake, questions, coordination)
        self.links = links = Links(engine, durable, names, self.clients, coordination)
        self._handlers: dict[type, Callable[[Any], Any]] = {
            events.WorkerSpoke: lambda event: links.workers_spoke([(event.link, event.messages)]),
            events.WorkersSpoke: lambda event: links.workers_spoke(event.spoke),
            events.WorkerExited: lambda event: cluster.plugins.heard_last(event.words),
            events.ClientSpoke: links.client_spoke,
            events.Closed: links.closed,
            events.Tick: self._tick,
            events.Written: self._written,
            events.DiskState: self._disk_state,
            events.StandbyState: self._standby_state,
            events.Replay: self._replay,
            events.Lead: self._lead,
            events.Stopping: self._stopping,
            events.Inspect: lambda event: questions.inspect(event.verb, event.arguments),
            events.ClientBusy: lambda event: self.clients.is_busy(event.session),
            events.ProcessEnded: lambda event: self.clients.process_ended(event.process),
            events.Dismissed: lambda it: engine.leases.dismissed(it.missing, it.may_wake),
            events.HolderUnreadable: self._holder_unreadable,
            events.StoreAnswered: self._store_answered,
            events.Copied: self._copied,
            events.LiteralDamaged: self._literal_damaged,
            events.LiteralMended: self._literal_mended,
            events.Unshelved: engine.states.unshelving.read,
            events.ReadBack: lambda e: engine.storing.last_copies.was_read(e.key, e.whole),
        }
        self.interlude = Interlude(engine, links, lambda event: self._handlers[type(event)](event))
        self._cycled = self._swept = self._wrote = self._confirmed_at = now
        self._write_at = self._first_write = inf
        self._catching_up = False
        self._dead_literals: list[int] = []
        cluster.recovering = True
        self._replay(events.Replay(rows))
        if not standby:
            self._lead(Lead())

    def handle(self, event: Event[T], now: float) -> T:
        self.cluster.now = now
        if self.interlude.is_on:
            return cast(T, self.interlude.take(event))
        return cast(T, self._handlers[type(event)](event))

    def ready(self, now: float, behind: bool = False) -> Ready:
        """Decides what it can in one short turn. `behind`: the driver has further reports."""
        cluster, engine, history = self.cluster, self.engine, self.cluster.history
        cluster.now = now
        if self.interlude.is_on:
            self.interlude.advance()
            self.links.collect_mail(ready := Ready(again_in=0.0))
            return ready
        engine.advance(behind)
        self.questions.advance()
        ready = Ready(listening=history.written >= self._first_write or bool(history.error))
        if history.recent:
            ready.recent = bytes(history.recent)
            history.recent.clear()
        self.links.collect_mail(ready)
        ready.write = self._next_write(now)
        ready.job_news = engine.accounts.take_news()
        ready.to_save = engine.saving.take_due()
        if unread := engine.storing.last_copies.take_due():
            ready.to_read_back = list(map(_own_copy, unread))
        ready.to_unshelve = engine.states.unshelving.take_due()
        ready.refused_bytes, engine.quota.refused = engine.quota.refused, 0
        if errands := engine.storing.upkeep.errands:
            ready.store_errands = errands.copy()
            errands.clear()
        if self._dead_literals:
            ready.dead_literals, self._dead_literals = self._dead_literals, []
        if cluster.warnings:
            ready.warnings, cluster.warnings = cluster.warnings, []
        if engine.busy:
            ready.again_in, ready.backlog = 0.0, engine.placement.longest_wait(now)
        elif self._write_at < inf:
            ready.again_in = self._write_at - now
        return ready

    # The driver may also look these up, which changes nothing.

    def source(self, key: int, checksum: int) -> events.Source | None:
        result = self.cluster.result(key)
        if result is None or result.checksum != checksum or not (result.ready or result.holders):
            return None
        data = result.data or (result.task.payload if result.literal else None)
        holders = [] if data else list(result.holders or ())
        reachable = [worker for worker in holders if not worker.unreachable] or holders
        addresses = [worker.address for worker in reachable]
        is_out_of_reach = all(worker.unreachable for worker in reachable)
        stored = self.cluster.objects.of(result) if is_out_of_reach else None
        batch = result.batch.key if result.is_shelved else None
        return events.Source(result.size, data or None, result.literal, addresses, stored, batch)

    def orphans(self, uploads: list[int]) -> list[int]:
        """Those that no task refers to, and no client is about to."""
        unknown = (key for key in uploads if self.cluster.result(key) is None)
        return [key for key in unknown if session_of(key) not in self.cluster.sessions]

    def literals(self) -> dict[int, int]:
        """The checksum of each literal that has a file in the state folder, by its key."""
        results = self.cluster.results(self.engine.quota.literals())
        return {result.key: result.checksum for result in results}

    def lost_literals(self) -> dict[int, int]:
        """Those of them that have failed for want of a whole copy."""
        results = self.cluster.results(self.engine.quota.literals())
        return {result.key: result.checksum for result in results if _is_lost(result)}

    def blob_of(self, shelf: int, name: int) -> bytes:
        """What a damaged row may have held."""
        return encode(self.durable.value_of(shelf, name))

    def suspects(self) -> dict[Process, list[str]]:
        """The processes that may have ended, each with the workers that can tell."""
        workers = self.cluster.workers.values()
        return {
            process: [w.address for w in workers if w.host == process.host or is_beside(w, process)]
            for process in self.clients.suspects()
        }

    def accepts(self, ticket: int) -> bool:
        return self.clients.accepts(ticket)

    def has_users(self) -> bool:
        """With tokens of their own, or tasks that were submitted with one."""
        return bool(self.durable.tickets) or any(
            e.session.by_token for e in self.cluster.jobs.values()
        )

    def may_put(self, ticket: int, put: Put) -> bool:
        """A user uploads only under its own sessions' keys, and changes no stored literal."""
        session, user = (
            self.cluster.sessions.get(session_of(put.key)),
            self.durable.tickets.get(ticket),
        )
        if session is None or not put.checksum or (user and user is not session.principal):
            return False
        known = self.cluster.result(put.key)
        return known is None or (known.literal and known.checksum == put.checksum)

    def user_of(self, link: events.Link) -> str:
        return session.user if (session := self.links.sessions.get(link)) else ""

    def is_worker(self, address: str) -> bool:
        return address in self.cluster.addresses

    def count_tasks(self) -> int:
        return len(self.cluster.tasks)

    def _next_write(self, now: float) -> Write | None:
        history = self.cluster.history
        if history.awaited and self._write_at == inf:
            self._write_at = now + ACK_SECONDS
        overdue = now - self._wrote >= RECORD_SECONDS and history.pending
        if not (history.urgent or overdue or now >= self._write_at):
            return None
        self._wrote, self._write_at = now, inf
        if history.has_effects:
            self.names.work_accepted()
        if literals := self.durable.settle():
            history.after_disk(lambda: self._dead_literals.extend(literals))
        rows = history.take()
        return Write(history.taken, rows)

    def _replay(self, event: events.Replay) -> None:
        self.durable.replay(event.rows)
        # What applying them would journal in its turn is already among the leader's rows.
        self.durable.settle()
        self.cluster.history.take()
        self.cluster.history.confirm(self.cluster.history.taken)

    def _lead(self, event: Lead) -> None:
        cluster, recovery = self.cluster, self.engine.recovery
        cluster.started = self._cycled = cluster.now
        cluster.last_run = max(event.instance, cluster.last_run)
        self.durable.end_replay()
        self.names.lead(event.instance)
        self.questions.access.lead(event.users_key)
        self.engine.storing.lead(event.instance)
        if event.is_restored:
            self.engine.folder_is_old()
        self.clients.refuse(event.refused)
        self.cluster.history.urgent, self._first_write = True, self.cluster.history.taken + 1
        self.links.identity, self.questions.replicated = event, event.replicated
        self.engine.leases.lead(self.durable.roster, self.engine.failures.absences.stored.values())
        self.coordination.lead(event.instance)
        recovery.await_workers(self.durable.roster)
        recovery.hints = event.hints if cluster.tasks else []
        cluster.recovering = bool(cluster.tasks or cluster.sessions)

    def _stopping(self, _: events.Stopping) -> Ready:
        self.engine.leases.stopping()
        return Ready(write=self._next_write(self.cluster.now))

    def _written(self, event: events.Written) -> None:
        self._confirmed_at = self.cluster.now
        for session, message in self.cluster.history.confirm(event.number):
            self.questions.release(session, message)
        self.engine.leases.answer_unlisted()

    def _standby_state(self, event: events.StandbyState) -> None:
        self.cluster.history.urgent |= event.wants_write
        self.reports.standbys = event.standbys

    def _disk_state(self, event: events.DiskState) -> None:
        history, now = self.cluster.history, self.cluster.now
        if history.written == history.taken:
            self._confirmed_at = now
        stuck = STUCK if now - self._confirmed_at > STUCK_SECONDS else ""
        self.engine.quota.free, history.error = event.free, event.error or event.doubt or stuck
        history.only_disk_fails = bool(event.error and not event.doubt)
        self.engine.accounts.settle()

    def _tick(self, event: events.Tick) -> None:
        cluster = self.cluster
        cluster.longest_cycle = max(cluster.longest_cycle, event.last_took)
        cluster.longest_stall = max(cluster.longest_stall, event.late)
        for_turn = self.engine.placement.longest_wait(cluster.now)
        waited = max(event.late, for_turn)
        time_round_trip(cluster, event.late + for_turn)
        cluster.lag = 0.8 * cluster.lag + 0.2 * min(waited, 1)
        cluster.unread = max(event.late, cluster.unread - TICK_SECONDS)
        size_windows(cluster, event.busy)
        self.links.excuse_silence(event.heard)
        self.engine.membership.is_deaf = event.is_deaf
        self.engine.tick()
        if self.engine.recovery.is_ending:
            return self.interlude.begin()
        self.questions.pursue()
        self.questions.recall.tick()
        self.coordination.tick()
        if (elapsed := cluster.now - self._cycled) >= cluster.settings.policy_interval:
            longest = cluster.settings.policy_interval + LONGEST_TICK
            # After a stall, timers fire before sockets are read, so no one is judged just yet.
            self._catching_up = elapsed > longest and not self._catching_up
            if not self._catching_up:
                self._cycled = cluster.now
                self._cycle(min(elapsed, longest))

    def _cycle(self, elapsed: float) -> None:
        self.engine.cycle(elapsed)
        self.clients.cycle(elapsed)
        self.questions.scripts.drivers.cycle()
        self.questions.recall.cycle()
        self.coordination.cycle(elapsed if self.clients.hears_anyone else 0.0)
        self.links.cycle(elapsed)
        if self.cluster.now - self._swept > SWEEP_SECONDS and not self.cluster.recovering:
            self._swept = self.cluster.now
            for version in self.durable.files.unused():
                self.durable.commit(Shelf.FILE, version, None)

    def _holder_unreadable(self, event: events.HolderUnreadable) -> None:
        if worker := self.cluster.addresses.get(event.address):
            self.engine.reachability.unreadable(worker, event.key)

    def _store_answered(self, event: events.StoreAnswered) -> None:
        if event.error and event.errand.verb == "read":
            self.engine.reachability.excuse_fetchers()
        self.engine.storing.answered(event.errand, event.error, event.differs)

    def _copied(self, event: events.Copied) -> None:
        if result := self.engine.saving.copied(event.key, event.whole):
            self.durable.holds.commit(result, Fact.SAVED, result.size)

    def _literal_damaged(self, event: events.LiteralDamaged) -> None:
        self.engine.reachability.excuse_fetchers()
        if (result := self.cluster.result(event.key)) and not result.holders:
            text = "is kept in the scheduler's state folder, and that copy is missing or damaged"
            self.engine.failures.fail_damaged(result.task, Failure(Cause.LOST, text))

    def _literal_mended(self, event: events.LiteralMended) -> None:
        result = self.cluster.result(event.key)
        if result and _is_lost(result) and not self.cluster.recovering:
            self.cluster.note("keep", result, None, "the state folder has it whole again")
            self.engine.failures.clear(result.task)
            self.engine.states.finish(result.task)
            self.cluster.weakened[result.key] = result
