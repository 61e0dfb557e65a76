"""Keeps account of runs whose tasks have moved on."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import partial

from slackwater.core.scheduler.base.leases import Leases, Missing
from slackwater.core.scheduler.base.tuning import (
    LINGERING_SECONDS,
    REMEMBERED_PROCESSES,
)
from slackwater.core.scheduler.tasks.waits import Waits
from slackwater.core.state.attempts import ON_END, ON_LEAVING, STOPPED, STRAY
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import process_mark
from slackwater.core.state.records import Attempt, Job, Task, Wait, Worker
from slackwater.core.state.stored import GIVEN_UP, Shelf
from slackwater.protocol.base import Cause
from slackwater.protocol.coordination import Process


def _has_closed(cluster: Cluster, task: Task) -> bool:
    return task.group.session.number not in cluster.sessions


def _unrecorded_ancestors(task: Task) -> list[int]:
    found, stack = dict[Task, None](), [task]
    while stack:
        for dep in stack.pop().deps:
            if not (dep.checksum or dep.task in found):
                found[dep.task] = None
                stack.append(dep.task)
    return [each.key for each in found]


class Strays:
    """A run is on record from its Run until its worker reports its end. If its task stops being
    RUNNING there before that, the run is a *stray*, and the task starts nowhere until it has ended.

    A lost worker reports nothing. Its strays count until its lease has run out, or its process is
    seen to be gone. One that is found alive after that goes on only if it is not `superseded`.
    """

    slots_changed: Callable[[Worker], None]  # see Membership.fit_slots

    def __init__(self, cluster: Cluster, waits: Waits, freed: Callable[[Worker], None]) -> None:
        """`freed` is told of the worker of each stray that ends."""
        self._cluster = cluster
        self.leases = Leases(cluster)
        self._waits = waits
        self._freed = freed
        self._workers: dict[Worker, None] = {}  # that have any
        self._given_up_earlier: set[str] = set()
        self._noted: set[Worker] = set()  # as given up, in a write that is not yet on disk
        self._back: list[Worker] = []  # that are still noted so

    def leave(self, worker: Worker, task: Task) -> bool:
        """A task moves on from the run that it has here. Returns whether that had been sent."""
        attempt = worker.runs.pop(task.key)
        attempt.stage = ON_LEAVING[attempt.stage]
        if was_sent := attempt.stage in (STRAY, STOPPED):
            attempt.result, attempt.takes_slot = task.result, task.key in worker.assigned
            self._list(worker, task.key, attempt)
        return was_sent

    def add(
        self, worker: Worker, key: int, task: Task | None, takes_slot: bool, number: int = 0
    ) -> Attempt:
        """A run that this connection was not sent."""
        attempt = Attempt(number, STRAY, task, task.result if task else None, 0.0, takes_slot)
        self._list(worker, key, attempt)
        return attempt

    def _list(self, worker: Worker, key: int, stray: Attempt) -> None:
        stray.since, worker.strays[key] = self._cluster.now, stray
        self._workers[worker] = None
        self._waits.add(key, Wait.STRAY)

    def found(
        self,
        worker: Worker,
        key: int,
        number: int,
        takes_slot: bool,
        earlier: Attempt | None = None,
        is_void: bool = False,
        is_extra: bool = False,
    ) -> None:
        """A worker is back with a run that can't be adopted. `earlier` is what was known of it.

        One that `is_void` follows tasks that must run again, and those wait for its end. One that
        `is_extra` could pass its user's `max_slots`.
        """
        task = self._cluster.tasks.get(key)
        stray = self.add(worker, key, task, takes_slot, number)
        if earlier is not None:
            stray.task, stray.result, stray.stage = earlier.task, earlier.result, earlier.stage
        # Whatever it still did could harm what a later run has written.
        is_superseded = stray.task is not None and self.superseded(stray.task, worker)
        at_once = is_void or is_extra or stray.task is None or is_superseded
        if is_superseded and worker.name not in self._cluster.given_up:
            self.note_given_up([worker.name])  # before the roster has it, as the order may be lost
            self._back.append(worker)
        if is_void and task is not None:
            stray.holds_up = _unrecorded_ancestors(task)
            for each in stray.holds_up:
                self._waits.add(each, Wait.FOLLOWER)
        stop = stray.stopped or at_once or self._is_unwanted(stray)
        deserted = stop and not at_once and self._is_only_deserted(stray)
        self._cluster.recall(worker, [key], stop, at_once, deserted)

    def superseded(self, task: Task, worker: Worker) -> bool:
        """Whether it may have been started elsewhere since this worker began it."""
        if task.sent_to is None:
            if self._cluster.begun.get(task.key) == process_mark(worker.process):
                return False  # it is `once`, so the journal would have any other start
            may_have_rival = self.leases.are_any_inherited and not self.leases.is_listed(worker)
            return may_have_rival or self.was_given_up(worker.name)
        return task.sent_to != worker.process

    def was_given_up(self, name: str) -> bool:
        """By an earlier scheduler."""
        return name in self._given_up_earlier

    def reported(self, worker: Worker, key: int, number: int) -> Task | None:
        """A run has ended. Returns its task, unless that had moved on."""
        attempt = worker.runs.get(key)
        if attempt is not None and number in (attempt.number, 0):
            attempt.stage = ON_END[attempt.stage]
            worker.runs.pop(key)
            return attempt.task
        if (stray := worker.strays.get(key)) is not None:
            stray.stage = ON_END[stray.stage]
            self._end(worker, key)
        return None

    def left(self, worker: Worker) -> None:
        """Its tasks have just been taken from it."""
        history = self._cluster.history
        if not worker.strays or not self.leases.has_run_out(worker):
            return
        if self.leases.is_awaited(worker):
            return  # or the first worker back would repeat what this one has finished
        if not self.leases.was_granted(worker):
            self.note_given_up([worker.name])  # no wait: it is written before any other run's end
            self._end_all(worker)
        elif worker not in self._noted:
            self._noted.add(worker)
            self.note_given_up([worker.name])
            history.after_disk(partial(self._end_all, worker))

    def is_deserted(self, task: Task) -> bool:
        """A run may be writing a file, so only a cancellation or its client's end stops it."""
        return task.key <= task.group.session.reset_at or _has_closed(self._cluster, task)

    def may_finish(self, task: Task) -> bool:
        """Whether a run that is deserted is in nobody's way, or must not be cut short."""
        return task.made or _has_closed(self._cluster, task)

    def cancel(self, job: Job) -> None:
        for worker in self._workers:
            for key, stray in worker.strays.items():
                if stray.task is not None and stray.task.group.job is job:
                    self._cluster.recall(worker, [key], stop=True)

    def stop(self, task: Task) -> None:
        """As for a cancellation, even if its run was being left to finish."""
        for worker in self._workers:
            if task.key in worker.strays:
                self._cluster.recall(worker, [task.key], stop=True)

    def returned(self, worker: Worker) -> dict[int, Attempt]:
        """Takes the strays of its earlier incarnations off the record, and returns them."""
        cluster, earlier = self._cluster, {}
        for each in [each for each in self._workers if each.address == worker.address]:
            if each.process == worker.process:
                earlier.update(each.strays)
                self.leases.carry_over(each, worker)
            self._end_all(each)
        if worker.name in cluster.given_up:
            self._back.append(worker)
        return earlier

    def lead(self) -> None:
        self._given_up_earlier = set(self._cluster.given_up)

    def note_given_up(self, names: list[str]) -> None:
        """To be on disk before their tasks start elsewhere, which a later scheduler won't know."""
        given_up = self._cluster.given_up
        given_up.update(dict.fromkeys(names))
        while len(given_up) > REMEMBERED_PROCESSES:
            del given_up[next(iter(given_up))]
        self._cluster.history.replace(Shelf.WORKERS, GIVEN_UP, list(given_up))
        self._cluster.history.urgent = True

    def lost(self) -> list[Worker]:
        """The lost workers whose tasks still wait for them."""
        return [each for each in self._workers if not each.alive]

    def all(self) -> Iterator[tuple[Worker, Attempt]]:
        return ((worker, each) for worker in self._workers for each in worker.strays.values())

    def may_be_running(self) -> set[str]:
        """The names of the absent workers whose tasks may still be running."""
        return {each.name for each in self.cut_off()}

    def cut_off(self) -> list[Worker | Missing]:
        leases = self.leases
        return [*(each for each in self.lost() if not leases.is_awaited(each)), *leases.away]

    def process_ended(self, process: Process) -> None:
        for worker in self.lost():
            if worker.identity == process:
                self._end_all(worker)

    def tick(self) -> None:
        cluster = self._cluster
        for worker in list(self._workers):
            if not worker.alive:
                self.left(worker)
                continue
            for key, stray in worker.strays.items():
                if not stray.stopped and self._is_unwanted(stray):
                    cluster.recall(worker, [key], True, deserted=self._is_only_deserted(stray))
            self._count_slots(worker)
        if self._back:
            self._trust_again()

    def waits(self) -> Iterator[tuple[int, Wait]]:
        for worker in self._workers:
            for key, stray in worker.strays.items():
                yield key, Wait.STRAY
                yield from ((each, Wait.FOLLOWER) for each in stray.holds_up)

    def _trust_again(self) -> None:
        """Only once a worker has ended its superseded runs, as the order to may yet be lost."""
        back, self._back = self._back, [each for each in self._back if each.alive and each.strays]
        if trusted := [each.name for each in back if each.alive and not each.strays]:
            for name in trusted:
                self._cluster.given_up.pop(name, None)
            self.note_given_up([])

    def _is_unwanted(self, stray: Attempt) -> bool:
        task, result = stray.task, stray.result
        assert task is not None and result is not None
        failure, job = result.cancelled or task.failure, task.group.job
        if failure is not None and (task.in_gang or failure.cause is Cause.CANCELLED):
            return True
        # A graph's cancellation reaches its inner tasks, but leaves no mark on them.
        is_called_off = job.declared and job.outcome == "cancelled" and not task.made
        return bool(is_called_off or self.is_deserted(task)) and not result.refs

    def _is_only_deserted(self, stray: Attempt) -> bool:
        task = stray.task
        assert task is not None
        is_called_off = task.group.job.outcome == "cancelled" and not task.made
        is_cancelled = is_called_off or task.in_gang or (stray.result and stray.result.cancelled)
        return self.may_finish(task) and not is_cancelled

    def _count_slots(self, worker: Worker) -> None:
        """Most strays end within a round trip, and are not worth moving other tasks for."""
        since = self._cluster.now - LINGERING_SECONDS
        taken = sum(each.takes_slot and each.since < since for each in worker.strays.values())
        if taken != worker.stray_slots:
            worker.stray_slots = taken
            self.slots_changed(worker)

    def _end_all(self, worker: Worker) -> None:
        self._noted.discard(worker)
        for key in list(worker.strays):
            self._end(worker, key)

    def _end(self, worker: Worker, key: int) -> None:
        for each in worker.strays.pop(key).holds_up:
            self._waits.remove(each, Wait.FOLLOWER)
        self._freed(worker)
        if not worker.strays:
            del self._workers[worker]
        if worker.stray_slots and worker.alive:
            self._count_slots(worker)
        self._waits.remove(key, Wait.STRAY)
