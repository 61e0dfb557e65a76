"""Acts on what workers report of their copies, and of tasks that they were not known to have."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Generator
from itertools import repeat
from operator import attrgetter

from slackwater.config.limits import LEAST_TIMED_BYTES
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler.accounts import charged_for_copy
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume, pieces
from slackwater.core.scheduler.tasks import unseen
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.generations import Generations, made_from_current_inputs
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.precedence import Precedence
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    FAILED,
    IDLE,
    MISSING,
    QUEUED,
    RESERVING,
    WAITING,
    Attempt,
    Result,
    Task,
    Worker,
)
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause


class Claims:
    """Puts a copy on record if it is needed and of the current generation, or else has it deleted.

    While the scheduler recovers, claims are only collected, so that nothing is deleted early.
    """

    erred: Callable[[Worker, link.Erred], None]  # see Outcomes
    saving: Saving

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
        generations: Generations,
        transfers: Transfers,
        precedence: Precedence,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self._generations = generations
        self._transfers = transfers
        self._precedence = precedence
        self._postponed: list[tuple[Worker, link.Held]] = []
        self._running: dict[Worker, dict[int, int]] = {}  # runs' numbers, by key
        self._seceded: set[int] = set()  # of those
        self._raised: list[tuple[Worker, link.Erred]] = []  # likewise
        self._strays = states.strays

    def holds(self, worker: Worker, held: link.Held) -> None:
        if self._cluster.recovering:
            self._postponed.append((worker, held))
        else:
            self._judge(worker, held, True)

    def inventory(self, worker: Worker, copies: list[link.Held], running: list[int]) -> Chore:
        """In the order of keys, so that each is checked against inputs that are already known."""
        if self._cluster.recovering:
            self._postponed += zip(repeat(worker), copies)
            return
        copies.sort(key=attrgetter("key"))
        with self._states.reruns.older_than_runs(worker, set(running)):
            for piece in consume(copies):
                yield from self._states.chores.spend(len(piece))
                for held in piece:
                    self._judge(worker, held, True)
                self.saving.found(each.key for each in piece)

    def runs(self, worker: Worker, keys: dict[int, int], seceded: list[int]) -> None:
        """These tasks outlived a broken link. Those that are still to do may finish there.

        `keys` has the number of each one's run.
        """
        cluster, earlier = self._cluster, self._strays.returned(worker)
        self._seceded.update(seceded)
        if keys:
            self._strays.leases.inherit(worker)
        if cluster.recovering:
            self._running = {w: k for w, k in self._running.items() if w.address != worker.address}
            self._running[worker] = keys
        else:
            for key, number in keys.items():
                self._judge_run(worker, key, number, earlier.get(key))
            self._seceded.clear()

    def withdraw(self, worker: Worker, messages: list[link.FromWorker]) -> None:
        """While recovering, drops the claims that these later messages make untrue."""
        ended = set()
        for each in messages:
            if isinstance(each, link.Erred) and each.failure.cause is not Cause.NO_ROOM:
                self._raised.append((worker, each))  # or its task would start again
            elif isinstance(each, link.Done | link.Erred):
                ended.add(each.key)
        ended.update(*(each.keys for each in messages if isinstance(each, link.Returned)))
        self._running[worker] = {k: n for k, n in self._running[worker].items() if k not in ended}
        self._seceded.update(each.key for each in messages if isinstance(each, link.Seceded))

    def made(self, worker: Worker, done: link.Done) -> None:
        """Its worker was thought lost, or the task was recalled. The result may still be of use."""
        held = link.Held(
            done.key,
            done.copy,
            done.size,
            done.checksum,
            done.basis,
            False,
            done.stays,
            done.meaning,
        )
        self.holds(worker, held)

    def fetched(self, worker: Worker, fetched: link.Fetched) -> None:
        cluster, key = self._cluster, fetched.key
        result, size = cluster.result(key), fetched.size
        if result is not None and key in worker.incoming:
            cluster.totals.bytes_copied += size
            charged_for_copy(result).report.bytes_copied += size
            if sender := worker.incoming[key]:
                worker.fetched_far |= size >= LEAST_TIMED_BYTES and sender.host != worker.host
                if sender.zone != worker.zone:
                    cluster.totals.bytes_between_zones += size
                    charged_for_copy(result).report.bytes_between_zones += size
            if key in worker.dropped:
                cluster.totals.bytes_refetched += size
                charged_for_copy(result).report.bytes_refetched += size
            if key not in worker.asked:
                cluster.note("add", result, worker, "a task there takes it")
        self._failures.absences.was_read(worker, key)
        held = link.Held(key, fetched.copy, size, fetched.checksum, -1, False)
        if result is None or result.ready:  # so no run of it is awaited
            return self.holds(worker, held)
        with self._states.reruns.older_than_runs(worker, [key]):
            self.holds(worker, held)

    def spilled(self, worker: Worker, spilled: link.Spilled) -> None:
        cluster = self._cluster
        for result in filter(None, map(cluster.result, spilled.written)):
            result.group.report.bytes_spilled += result.size
        for result in filter(None, map(worker.held.get, spilled.keys)):
            cluster.spilled(result, worker, True)
            cluster.note("spill", result, worker, "memory was short, and it was needed least soon")
        for result in filter(None, map(worker.held.get, spilled.loaded)):
            cluster.spilled(result, worker, False)

    def damaged(self, worker: Worker, damaged: link.Damaged) -> None:
        key = damaged.key
        self._postponed = [(w, h) for w, h in self._postponed if w is not worker or h.key != key]
        if damaged.may_return:
            self._failures.absences.set_aside(worker, key, damaged.checksum)
        else:
            self._failures.absences.was_read(worker, key)
        result = worker.held.get(key)
        if result is not None and result.holders and result.holders[worker] == damaged.copy:
            fault = "can't be read" if damaged.may_return else "was damaged"
            self.lose(result, worker, f"its copy on disk {fault}")

    def lose(self, result: Result, worker: Worker, reason: str) -> None:
        """One copy is gone. If it was the last, the result is made again."""
        cluster = self._cluster
        self._transfers.lost(result, worker)
        cluster.strike(result, worker)
        if result.hot or result.holders or cluster.copies_due(result):
            cluster.weakened[result.key] = result
        self.check_left(result, worker, reason)

    def check_left(self, result: Result, worker: Worker | None, reason: str) -> None:
        """Has a result made again if it is nowhere."""
        cluster = self._cluster
        if result.holders is not None or result.is_at_scheduler:
            return
        if result.ready and cluster.objects.of(result):
            return
        if result.ready:
            self._states.idle(result.task)
        if result.awaits_save:
            self.saving.lost(result)
        if result.refs:
            cluster.note("recompute", result, worker, reason)
            cluster.undone.add(result.group.job)
            unseen.ask(cluster, result)
            self._lifecycle.activate(result)

    def found_in_store(self, result: Result) -> None:
        """As `_judge`, for a result that no worker has."""
        task, stored = result.task, self._cluster.objects.of(result)
        if stored is None or result.ready or result.holders:
            return
        held = link.Held(result.key, 0, stored.size, stored.checksum, -1, False)
        if not (_is_current(task, held) and self._states.reruns.is_clear(task)):
            return
        if task.state in (MISSING, FAILED):
            self._cluster.note("keep", result, None, "the store has the original")
            self._failures.clear(task)
        self._states.recall(task, stop=False)
        result.size = stored.size
        task.group.size = task.group.size or stored.size
        self._states.finish(task)

    def unrecorded(self) -> Generator[None, None, list[link.Made]]:
        """While recovering: the copies whose checksums are not on record."""
        made: list[link.Made] = []
        find = self._cluster.tasks.get
        for claims in pieces(self._postponed):
            yield from self._states.chores.spend(len(claims))
            made += [
                (held.key, held.checksum, held.basis, held.meaning)
                for worker, held in claims
                if worker.alive and not ((task := find(held.key)) and task.result.checksum)
            ]
        return made

    def running(self) -> set[int]:
        """While recovering: the keys that workers have come back with."""
        return {key for worker, keys in self._running.items() if worker.alive for key in keys}

    def settle_copies(self) -> Chore:
        """At the end of recovery, before it is known which results are needed."""
        postponed, self._postponed = self._postponed, []
        running = {
            result.key
            for worker, keys in self._running.items()
            for result in self._cluster.results(keys)
            if worker.alive and not self._strays.superseded(result.task, worker)
        }
        cluster, spend = self._cluster, self._states.chores.spend
        near = defaultdict[int, list[tuple[Worker, link.Held]]](list)  # a sort that can be divided
        remade, copies = running | cluster.remaking.keys(), set[tuple[int, int]]()
        for claims in consume(postponed):
            yield from spend(len(claims))
            for claim in claims:
                worker, key = claim[0], claim[1].key
                if worker.alive:
                    near[key // chores.TASKS_AT_ONCE].append(claim)
                    if key in remade:
                        copies.add((key, worker.process))
        with self._states.reruns.restoring(running, copies):
            for claims in map(near.pop, sorted(near)):
                yield from spend(len(claims))
                claims.sort(key=lambda claim: claim[1].key)
                for worker, held in claims:
                    self._judge(worker, held, False)
                # Any that a user holds may have lost a copy unseen.
                found = cluster.results([held.key for _, held in claims])
                cluster.weakened |= {each.key: each for each in found if each.holds}
            for keys in pieces(sorted(cluster.objects.by_key)):
                yield from spend(len(keys))
                for result in cluster.results(keys):
                    self.found_in_store(result)

    def settle_tasks(self) -> None:
        running, self._running = self._running, {}
        # Of two runs of a task, only an expected worker's can be under way.
        for worker in sorted(running, key=self._strays.leases.is_expected, reverse=True):
            for key, number in running[worker].items():
                self._judge_run(worker, key, number, is_counted=True)
        self._seceded.clear()
        raised, self._raised = self._raised, []
        for worker, erred in raised:
            self.erred(self._cluster.incarnation(worker), erred)

    def _judge_run(
        self,
        worker: Worker,
        key: int,
        number: int,
        earlier: Attempt | None = None,
        is_counted: bool = False,
    ) -> None:
        task, has_seceded = self._cluster.tasks.get(key), key in self._seceded
        may_go_on = worker.alive and not (earlier and earlier.stopped)
        is_to_do = task is not None and task.state in (WAITING, RESERVING, QUEUED)
        is_void = task is not None and (
            self._follows_lost_finish(task) or self._precedence.is_void(task, number)
        )
        # Its lease has run out, so it would start afresh, in a slot that its user may have filled.
        is_uncounted = task is not None and task.sent_to is not None and earlier is None
        is_extra = bool(task and is_uncounted and task.group.session.principal.max_slots)
        if (
            task
            and is_to_do
            and may_go_on
            and not (is_void or is_extra)
            and not self._strays.superseded(task, worker)
        ):
            if (has_original := self._states.reruns.has_original(task)) or is_counted:
                self._states.reruns.handed_back(task)  # or this run would be counted twice
            self._states.adopt(task, worker, number)
            if has_original:
                self._states.recall(task, stop=True, deserted=True)
            if has_seceded:
                self._states.secede(task, worker)
        else:
            self._strays.found(worker, key, number, not has_seceded, earlier, is_void, is_extra)

    def _follows_lost_finish(self, task: Task) -> bool:
        """Whether an earlier scheduler began it on an input whose finish was lost in the crash.

        That input's task runs again, or has, and may undo whatever this run has done.
        """
        if task.sent_to is not None or task.result.checksum:
            return False
        return any(not dep.checksum or _was_run_here(dep) for dep in task.deps)

    def _is_current_once_named(self, task: Task, held: link.Held) -> bool:
        return self._generations.name(task, ~held.basis, held.checksum) and _is_current(task, held)

    def _is_stale(self, task: Task, worker: Worker, held: link.Held) -> bool:
        if task.sent_to not in (None, worker.process):
            return True
        is_void = self._precedence.is_result_void(task, held.checksum)
        return is_void or self._follows_lost_finish(task)

    def _judge(self, worker: Worker, held: link.Held, needs_known: bool) -> None:
        cluster = self._cluster
        task = cluster.tasks.get(held.key)
        if (
            task is None
            or (task.state == IDLE and needs_known and not self.saving.is_owed(task.result))
            or not (_is_current(task, held) or self._is_current_once_named(task, held))
        ):
            cluster.discard(worker, held.key, held.copy)
            return
        result = task.result
        if not result.checksum and self._is_stale(task, worker, held):
            # A later run may have begun to write the same file again, and must finish it.
            cluster.discard(worker, held.key, held.copy)
            return
        task.group.size = task.group.size or held.size  # which a restart forgets
        if result.stays and result.ready and not _is_in_process_of(worker, result):
            cluster.discard(worker, held.key, held.copy)  # the same stub, for another value
            return
        is_passed_on = held.basis < 0 and self._states.reruns.has_original(task)  # and waits too
        if result.ready or is_passed_on:
            cluster.record(result, worker, held.copy)
            self._transfers.gained(result, worker)
            if not result.refs:
                self._states.unneeded.append(result)
        elif self._states.reruns.holds_up(task, worker):
            self._states.recall(task, stop=True, deserted=True)
            cluster.mark_staying(result, held.stays)
            result.size = held.size
            cluster.record(result, worker, held.copy)
        else:
            if task.state in (MISSING, FAILED):
                cluster.note("keep", result, worker, "the original is back")
                self._failures.clear(task)
            self._generations.accept(task, held.checksum, held.meaning)
            self._states.recall(task, stop=False)
            cluster.mark_staying(result, held.stays)
            result.size = held.size
            cluster.record(result, worker, held.copy)
            self._states.finish(task)
        if held.on_disk:
            cluster.spilled(result, worker, True)


def _was_run_here(result: Result) -> bool:
    task = result.task
    return task.sent_to is not None and (result.kept or task.has_effect) and not task.is_repeatable


def _is_in_process_of(worker: Worker, result: Result) -> bool:
    """A reconnection keeps a worker's process."""
    return any(each.process == worker.process for each in result.holders or ())


def _is_current(task: Task, held: link.Held) -> bool:
    if task.exchange is not None:
        return False
    if (cause := task.failure and task.failure.cause) is not None:
        orphaned = cause is Cause.LOST and not (task.deps or task.result.literal or task.in_gang)
        if cause is Cause.CANCELLED or (orphaned and not (task.is_once and task.made)):
            return False
    if task.result.checksum:
        return task.result.checksum == held.checksum
    is_in_doubt = task.is_once and cause is Cause.CRASHED  # and here is how it ended
    return (cause is None or is_in_doubt) and made_from_current_inputs(task, held.basis)
