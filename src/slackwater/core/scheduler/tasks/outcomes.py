"""Sends tasks to workers, and acts on what workers report of tasks and copies."""

from __future__ import annotations

from collections.abc import Callable, Container
from functools import partial
from itertools import zip_longest
from struct import Struct

from slackwater.config.limits import MOST_CRASHES
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.manager import Manager
from slackwater.core.scheduler.placement import Assignment, rooms
from slackwater.core.scheduler.placement.constraints import eligible, is_open_to
from slackwater.core.scheduler.tasks.capacity import Capacity
from slackwater.core.scheduler.tasks.draws import Draws
from slackwater.core.scheduler.tasks.exchanges import with_skew_named
from slackwater.core.scheduler.tasks.gangs import Gangs
from slackwater.core.scheduler.tasks.generations import Generations, made_from_current_inputs
from slackwater.core.scheduler.tasks.guests import send_to_elder
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.scheduler.tasks.keeping import Keeping
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.rescue import drop_stranded, remake_inputs
from slackwater.core.scheduler.tasks.retries import Retries
from slackwater.core.scheduler.tasks.runs import run_of
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.second_runs import SecondRuns
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.scheduler.tasks.undoing import Undoing
from slackwater.core.scheduler.tasks.versions import mixture
from slackwater.core.state.attempts import NOTING, ON_SENDING, SENT
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import QUEUED, RUNNING, WAITING, Group, Result, Task, Worker
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure

_pack_recent = Struct("4q").pack  # see Ready.recent


class Outcomes:
    """Follows each task from its assignment to its worker's report, and decides what is next."""

    failed_on: Callable[[Task, Worker, Failure], None]  # see Misfits
    reroutes: Callable[[Task, Worker, Failure], bool]  # likewise

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        generations: Generations,
        claims: Claims,
        capacity: Capacity,
        arbiter: Arbiter,
        manager: Manager,
        gangs: Gangs,
        saving: Saving,
        facts: Facts,
        draws: Draws,
        keeping: Keeping,
        second_runs: SecondRuns,
        retries: Retries,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._generations = generations
        self._claims = claims
        self._capacity = capacity
        self._arbiter = arbiter
        self._manager = manager
        self._gangs = gangs
        self._saving = saving
        self._facts = facts
        self._draws = draws
        self._keeping = keeping
        self._second_runs = second_runs
        self._retries = retries
        self._offspring = second_runs.offspring
        self.undoing = Undoing(cluster.built_on, states, lifecycle, generations, self.done)

    def start(self, assignments: list[Assignment]) -> None:
        if assignments:
            self._capacity.hold_back(assignments)
            forecasts: dict[Group, float] = {}
            for task, worker, urgent in assignments:
                if task.state == QUEUED:
                    self._send(task, worker, urgent, forecasts)

    def _send(
        self, task: Task, worker: Worker, urgent: bool, forecasts: dict[Group, float]
    ) -> None:
        cluster, unwritten = self._cluster, self._keeping.unwritten
        if self._may_have_run(task) and not self._second_runs.admits(task, worker):
            return
        if unwritten and not unwritten.isdisjoint(task.deps):
            return self._await_journal(task)
        if cluster.speeds.slow and any(map(_is_only_on_slow_worker, task.deps)):
            remake_inputs(cluster, self._lifecycle, task)
        number = cluster.last_run + 1
        if (run := run_of(task, number, urgent, cluster, False, forecasts)) is None:
            self._states.waits.rest_if_wide(task)
            return self._states.wait_again(task)
        cluster.last_run = number
        if task.made:
            self._second_runs.warn(task)
            run.is_optional = self._second_runs.spares.is_optional(task)
        is_plain = task.options is None and not task.has_effect
        if is_plain or not self._notes_first(task, worker, number, urgent):
            self._states.run(task, number, SENT)
            cluster.tell(worker, run)

    def _may_have_run(self, task: Task) -> bool:
        cluster, key = self._cluster, task.key
        if task.made or key in cluster.waits or key in cluster.inherited:
            return True
        return key in cluster.offspring or key in cluster.begun or key in cluster.once_child

    def _await_journal(self, task: Task) -> None:
        """It may act on what a writer has set up, so no crash may have that run again."""
        saving = partial(self._keeping.when_inputs_are_saved, task)
        self._states.waits.add_until_written(task.key, saving)
        self._states.set_aside(task, WAITING)

    def _notes_first(self, task: Task, worker: Worker, number: int, urgent: bool) -> bool:
        """Whether this run is sent only once the journal says that it may have begun."""
        is_once = task.is_once or task.in_gang
        if not (is_once or (task.made and task.has_effect and not task.is_repeatable)):
            return False
        history = self._cluster.history
        self._states.run(task, number, NOTING)
        if is_once:
            self._states.once.sending(task, worker)
        history.urgent = True
        history.after_disk(partial(self._send_noted, task, number, urgent))
        return True

    def _send_noted(self, task: Task, number: int, urgent: bool) -> None:
        """The journal now says that it may have begun. It may have been taken back meanwhile."""
        worker = task.worker
        if not (worker and (attempt := worker.runs.get(task.key)) and attempt.number == number):
            return
        takes_it = is_open_to(task, worker) or worker.health.draining  # see LastWork
        if run := takes_it and task.needed and run_of(task, number, urgent, self._cluster, False):
            attempt.stage = ON_SENDING[attempt.stage]
            if task.is_once:
                self._states.strays.leases.anticipate(worker)
            self._cluster.tell(worker, run)
        else:
            self._gangs.returned(task, worker)
            self._lifecycle.requeue(task)

    def start_reserved(self, tasks: list[Task], urgent: Container[Task] = ()) -> None:
        assignments = []
        for task in tasks:
            assert task.worker is not None
            self._states.book(task)
            if eligible(self._cluster, task, task.worker):
                assignments.append((task, task.worker, task.in_gang or task in urgent))
            else:  # an input was made again elsewhere while it waited
                self._states.wait_again(task)
        self.start(assignments)

    def describe(self, worker: Worker, describe: link.Describe) -> None:
        """Always answers, as the worker's whole queue waits behind it."""
        task = worker.assigned.get(key := describe.key)
        if task is None and key not in worker.strays:
            self._states.strays.add(worker, key, None, takes_slot=False)
        if task and (run := run_of(task, worker.runs[key].number, True, self._cluster, True)):
            self._cluster.tell(worker, run)
        else:
            self._cluster.recall(worker, [key], stop=task is None)

    def done(self, worker: Worker, done: link.Done) -> None:
        """A result counts if it is from the task's current run and inputs and, after a first run,
        if `SecondRuns.accepts` it. Its copy is then put on record, and its task finishes."""
        cluster, key = self._cluster, done.key
        former = cluster.result(key)
        if former and former.checksum and self._puts_off(former.task, worker, done):
            return
        if (task := self._states.strays.reported(worker, key, done.run)) is None:
            return self._done_unasked(worker, done)
        if key in worker.seceded:  # most of it took no slot
            done.seconds = min(done.seconds, task.group.seconds)
        if key in cluster.offspring:
            self._offspring.leave(task)
        if not self._accepts(task, worker, done):
            return cluster.discard(worker, key, done.copy)
        result = task.result
        result.size, result.data = done.size, None if done.stays else done.data
        if done.stays or result.stays:
            cluster.mark_staying(result, done.stays)
        cluster.record(result, worker, done.copy)
        self._keeping.keep(task, done)
        self._states.finish(task)
        # A checksum alone would have it run again, and not what followed it.
        if not (result.kept or task.has_effect or done.progress):
            cluster.history.recent += _pack_recent(key, done.checksum, done.basis, done.meaning)
        self._manager.changed.append(result)
        if key in cluster.steered:
            drop_stranded(self._arbiter, result)
        if result.watched:
            self._saving.changed[task.group.session] = result

    def _puts_off(self, task: Task, worker: Worker, done: link.Done) -> bool:
        """Nothing is undone for an optional run."""
        is_optional = self._second_runs.spares.is_optional(task)
        return not is_optional and self.undoing.puts_off(task, worker, done)

    def _accepts(self, task: Task, worker: Worker, done: link.Done) -> bool:
        """Whether a result counts. If not, its task has been dealt with."""
        if not made_from_current_inputs(task, done.basis):
            self._lifecycle.requeue(task)
            return False
        if done.uncovered:
            self._cluster.on_uncovered(task.key, done.uncovered)
            # It may have read a file before a later submission, which now shares it, changed that.
            is_joined = done.run <= task.group.job.joined_at and not task.made
            if is_joined and not (done.had_effect or task.is_writer):
                self._lifecycle.requeue(task)
                return False
        if done.drew and (failure := self._draws.note(task, done.drew)) is not None:
            self._lifecycle.fail(task, failure)
            return False
        is_judged = (done.imported or task.group.job.mixed) and not task.result.checksum
        if is_judged and (failure := mixture(task.group.job, done.imported)) is not None:
            self._lifecycle.fail(task, failure)
            return False
        self._learn(task, worker, done)
        if task.result.checksum:
            return self._second_runs.accepts(task, done)
        self._facts.record_checksum(task.result, done.checksum)
        if done.meaning:
            self._generations.learn_meaning(task.result, done.meaning)
        return True

    def _learn(self, task: Task, worker: Worker, done: link.Done) -> None:
        """Adds a finished run to its worker's and its group's estimates and counts."""
        cluster, group, steps = self._cluster, task.group, task.steps
        report, totals = group.report, cluster.totals
        worker.busy_since = cluster.now
        group.learn(cluster.speeds.timed(worker, group, done.seconds), done.size)
        if done.scratch or group.needs.most:
            group.needs.learn(done.scratch, done.seconds)
        if group.needs.whole and group.needs.whole > rooms.room_of(worker) >= done.scratch:
            group.needs.whole = 0
        if done.writes_inputs:
            group.writes_inputs = True
        report.runs += 1
        report.seconds += done.seconds
        report.tasks += steps
        totals.tasks_finished += steps
        if done.paged or done.cut:
            rooms.note_detours(cluster, task, worker, done)
        if done.restarts:
            report.restarts += done.restarts
            totals.tasks_restarted += done.restarts
        if task.made:
            report.recomputed += steps
            totals.tasks_recomputed += steps

    def _done_unasked(self, worker: Worker, done: link.Done) -> None:
        self._draws.heard_late([(done.key, done.drew)] if done.drew else [])
        self._keeping.note_missed([done])
        self._claims.made(worker, done)
        self._second_runs.spares.finished(worker, done)
        self._keeping.catch_up()

    def erred(self, worker: Worker, erred: link.Erred) -> None:
        if (task := self._states.strays.reported(worker, erred.key, erred.run)) is not None:
            self._facts.record(task.result, Fact.ERRED, erred.run)
            if erred.failure.cause is Cause.RAISED:
                self._offspring.leave(task)
            self._keeping.erred(task, erred)
            if erred.failure.cause is Cause.LOST:
                self._second_runs.stopped(task, erred.failure)
            if erred.outgrown:
                rooms.move(self._cluster, task, worker, erred.outgrown)
            if erred.outgrown or (erred.lacks_home and self._becomes_guest(task, worker)):
                if task.is_once:  # it has not begun
                    self._states.once.clear(task)
                return self._lifecycle.requeue(task)
            # Dask's own writers may start again, as they do when their worker is lost.
            may_move = erred.is_cut_off and (task.is_writer or not erred.wrote)
            if may_move and self.reroutes(task, worker, erred.failure):
                return self._lifecycle.requeue(task)
            self._blame(task, worker, erred.failure, erred.had_effect)

    def _becomes_guest(self, task: Task, worker: Worker) -> bool:
        return send_to_elder(self._cluster, task, not self._capacity.untried(task, worker))

    def _blame(self, task: Task, worker: Worker, failure: Failure, is_final: bool = False) -> None:
        if self._second_runs.spares.abandons(task):
            return
        if failure.cause in (Cause.RAISED, Cause.CRASHED):
            self.failed_on(task, worker, failure)
        if not is_final and self._may_retry(task, worker, failure):
            self._lifecycle.requeue(task)
        else:
            if failure.cause is Cause.RAISED:
                self._retries.raised(task, worker)
            self._lifecycle.fail(task, with_skew_named(task, failure))

    def returned(self, worker: Worker, returned: link.Returned) -> None:
        counts, states, current = self._cluster.crashes, self._states, set[Task | None]()
        for key, number in zip_longest(returned.keys, returned.runs, fillvalue=0):
            states.once.returned(worker, key)
            current.add(states.strays.reported(worker, key, number))
        for task in filter(None, map(self._cluster.tasks.get, returned.keys)):
            is_here = task in current and worker.task(task.key) is task
            if returned.crashes and task.active:  # it may have been taken back for its lost input
                crashes = counts.get(task.key, 0) + returned.crashes
                is_too_many = crashes > MOST_CRASHES and (is_here or task.state != RUNNING)
                self._facts.record(task.result, Fact.CRASHES, 0 if is_too_many else crashes)
                if is_too_many:
                    failure = Failure(Cause.CRASHED, f"ended its process {crashes} times")
                    return self._blame(task, worker, failure)
            if is_here:
                self._gangs.returned(task, worker)
                self._second_runs.returned(task, returned)

    def seceded(self, worker: Worker, seceded: link.Seceded) -> None:
        if (task := worker.assigned.get(seceded.key)) is not None:
            self._states.secede(task, worker)

    def _may_retry(self, task: Task, worker: Worker, failure: Failure) -> bool:
        cluster = self._cluster
        if task.in_gang or (task.is_once and failure.cause is not Cause.NO_ROOM):
            return False
        if self._states.once.children.is_barred(task):
            return False
        if task.is_once:  # its worker gives another cause once it has begun
            self._states.once.clear(task)
        if failure.cause is Cause.LOST and self._second_runs.forgoes_replay(task):
            return True
        if failure.cause is Cause.NO_ROOM:
            return self._capacity.may_retry(task, worker)
        if failure.cause is Cause.MEMORY:
            return rooms.try_roomier(cluster, task, worker)
        used = cluster.retries_used.get(task.key, 0)
        if may := task.options is not None and used < task.options.retries:
            self._facts.record(task.result, Fact.RETRIES, used + 1)
        return may


def _is_only_on_slow_worker(result: Result) -> bool:
    return result.only_holder is not None and result.only_holder.slow is not None
