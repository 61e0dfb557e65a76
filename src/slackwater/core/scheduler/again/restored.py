"""Sees that an old copy of the state folder repeats nothing by itself."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator

from slackwater.core.scheduler.chores import Chore, Chores
from slackwater.core.scheduler.running.failures import may_retry
from slackwater.core.scheduler.running.waits import Waits
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun, Fact, Facts
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import RUNNING, Job, Result, Session, Task, Wait
from slackwater.protocol.base import Cause

STAY_SECONDS = 1.0  # a client that finds its later work missing leaves sooner


def _was_fenced_off(task: Task) -> bool:
    is_lost = task.failure is not None and task.failure.cause is Cause.LOST
    return is_lost and not any(dep.error for dep in task.deps)


def _lineage(tasks: list[Task]) -> dict[Task, None]:
    """These, and all that they are made from."""
    stack, seen = tasks.copy(), dict.fromkeys(tasks)
    while stack:
        for dep in (each for each in stack.pop().deps if each.task not in seen):
            seen[dep.task] = None
            stack.append(dep.task)
    return seen


class Restored:
    """Any task that the copy has as unfinished may have run since, so it is fenced as a second run.

    It starts only if a name holds what comes of it, if a client that wants it is back, or once its
    job is resumed. The journal has all that, as a later scheduler can't tell that the copy was old.
    `Once` has the tasks that may not be repeated at all.
    """

    note: Callable[[], None]  # see Names.note_restore
    fired: Iterable[Result]  # a view, set by the owner of holds

    def __init__(self, cluster: Cluster, waits: Waits) -> None:
        self._cluster = cluster
        self._facts = Facts(cluster)
        self._waits = waits
        self._is_known = False
        self._held: dict[Job, None] = {}
        self._present: set[Session] = set()

    def folder_is_old(self, named: Iterable[Result]) -> None:
        if self._is_known:
            return
        self._is_known, self._present = True, set()
        for task in self._cluster.tasks.values():
            may_repeat = task.has_effect and not task.result.kept if task.made else True
            has_code = task.exchange is None and not task.result.literal
            is_inherited = not (task.batch.stored_in or task.state == RUNNING)
            if may_repeat and has_code and is_inherited and not self.is_barred(task):
                self._facts.record(task.result, Fact.BEGUN, Begun.AWAITS_USER)
        self._go_on([result.task for result in named])
        self.note()

    def withdraw(self, outdated: list[Result], named: list[Result]) -> None:
        """Names hold the `outdated`, but nobody is to read those, so they let no work go on."""
        wanted = _lineage([result.task for result in named])
        for task in _lineage([result.task for result in outdated]):
            is_resumed = self._cluster.begun.get(task.key) == Begun.RESUMED
            if is_resumed and not (task.active or task in wanted):
                self._facts.record(task.result, Fact.BEGUN, Begun.AWAITS_USER)
        self._present = set()  # so what they hold goes on again

    def asked_for(self, results: list[Result]) -> None:
        """A user wants these, though they are outdated."""
        self._go_on([result.task for result in results])

    def unfencing(self, results: list[Result], asker: Session, chores: Chores) -> Chore:
        """For a `retry` of these: if the fence has stopped any task that they lack, it is lifted
        from all. A retry of some other error is no consent to destroy output."""
        begun, stack, seen = self._cluster.begun, results.copy(), KeyMap[Task]()
        fenced: list[Task] = []
        while stack and begun:
            if not (result := stack.pop()).ready and (task := result.task).key not in seen:
                seen[task.key] = task
                stack += task.deps
                if begun.get(task.key) == Begun.RESUMED and may_retry(asker, task):
                    fenced.append(task)
                yield from chores.spend(1)
        for task in fenced if any(map(_was_fenced_off, fenced)) else ():
            if begun.get(task.key) == Begun.RESUMED:
                self._facts.record(task.result, Fact.BEGUN, Begun.NOT)
            yield from chores.spend(1)

    def is_barred(self, task: Task) -> bool:
        """Whether it is for `Once` to judge."""
        stage = self._cluster.begun.get(task.key)
        return task.is_once or stage not in (None, Begun.AWAITS_USER, Begun.RESUMED)

    def hold_back(self, task: Task) -> None:
        """It is about to be sent."""
        if self._cluster.begun.get(task.key) != Begun.AWAITS_USER:
            return
        self._held[task.group.job] = None
        task.group.job.awaiting_user.append(task.key)
        self._waits.add(task.key, Wait.USER)

    def resume(self, job: Job) -> bool:
        """False if it was not waiting."""
        self._go_on(tasks := [task for task in self._waiting() if task.group.job is job])
        return bool(tasks)

    def tick(self) -> None:
        cluster = self._cluster
        for job in [each for each in self._held if not each.active]:
            self._let_go(job)
        sessions = cluster.sessions.values() if cluster.begun else ()
        present = {s for s in sessions if s.connected and s.joined < cluster.now - STAY_SECONDS}
        back, self._present = present - self._present, present
        if any(each.tasks or each.held for each in back) and (waiting := self._waiting()):
            held = [result.task for each in back for result in each.held.values()]
            fired = _lineage([result.task for result in self.fired])
            own = [task for task in waiting if task.group.session in back and task not in fired]
            self._go_on(held + own)

    def waits(self) -> Iterator[tuple[int, Wait]]:
        return ((key, Wait.USER) for job in self._held for key in job.awaiting_user)

    def _waiting(self) -> list[Task]:
        begun, tasks = self._cluster.begun, self._cluster.tasks
        return [tasks[key] for key, stage in begun.items() if stage == Begun.AWAITS_USER]

    def _go_on(self, tasks: list[Task]) -> None:
        """With all that they are made from."""
        for task in _lineage(tasks):
            if self._cluster.begun.get(task.key) == Begun.AWAITS_USER:
                self._facts.record(task.result, Fact.BEGUN, Begun.RESUMED)
                self._let_go(task.group.job)  # any that must still wait is held back again

    def _let_go(self, job: Job) -> None:
        self._held.pop(job, None)
        keys, job.awaiting_user = job.awaiting_user, []
        for key in keys:
            self._waits.remove(key, Wait.USER)
