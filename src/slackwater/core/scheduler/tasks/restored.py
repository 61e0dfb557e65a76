"""Sees that an old copy of the state folder repeats nothing by itself."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from slackwater.core.scheduler.base.chores import Chore, Chores
from slackwater.core.scheduler.tasks.failures import may_retry
from slackwater.core.scheduler.tasks.waits import Waits
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun, Fact, Facts
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import RUNNING, Job, Result, Session, Task, Wait
from slackwater.protocol.base import Cause, Output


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

    It may also have been cancelled since, with no witness left, so it starts only once a user asks.
    The journal has that, as a later scheduler can't tell that the copy was old.
    `Once` has the tasks that may not be repeated at all.
    """

    note: Callable[[], None]  # see Names.note_restore

    def __init__(self, cluster: Cluster, waits: Waits) -> None:
        self._cluster = cluster
        self._facts = Facts(cluster)
        self._waits = waits
        self._is_known = False
        self._held: dict[Job, None] = {}
        self._listed: dict[Job, int] | None = None  # see Job.to_resume. None if it is out of date
        self._told: set[Job] = set()  # those of them whose clients know

    def folder_is_old(self) -> None:
        if self._is_known:
            return
        self._is_known = True
        for task in self._cluster.tasks.values():
            may_repeat = task.has_effect and not task.result.kept if task.made else True
            has_code = task.exchange is None and not task.result.literal
            is_inherited = not (task.batch.stored_in or task.state == RUNNING)
            if may_repeat and has_code and is_inherited and not self.is_barred(task):
                self._facts.record(task.result, Fact.BEGUN, Begun.AWAITS_USER)
        self._unlist()
        self.note()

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

    def resume(self, is_meant: Callable[[Job], bool]) -> list[Job]:
        """Returns those that were waiting."""
        self._go_on(tasks := [task for task in self._waiting() if is_meant(task.group.job)])
        return list(dict.fromkeys(task.group.job for task in tasks))

    def tick(self) -> None:
        if self._listed is None:
            self._listed = {task.group.job: task.key for task in self._waiting() if task.active}
            for job, key in self._listed.items():
                job.to_resume = key
        for job in list(self._held):
            if not job.active:
                self._let_go(job)
            elif job.session.connected and job not in self._told:
                self._told.add(job)
                text = (
                    "RuntimeWarning: a backup was restored, since which this job may have run or "
                    f"been cancelled. It waits for `slackwater resume {job.id}`"
                )
                self._cluster.reply(job.session, Output(job.awaiting_user[0], "warning", text))

    def waits(self) -> Iterator[tuple[int, Wait]]:
        return ((key, Wait.USER) for job in self._held for key in job.awaiting_user)

    def _waiting(self) -> list[Task]:
        begun, tasks = self._cluster.begun, self._cluster.tasks
        return [tasks[key] for key, stage in begun.items() if stage == Begun.AWAITS_USER]

    def _go_on(self, tasks: list[Task]) -> None:
        """With all that they are made from."""
        self._unlist()
        for task in _lineage(tasks):
            if self._cluster.begun.get(task.key) == Begun.AWAITS_USER:
                self._facts.record(task.result, Fact.BEGUN, Begun.RESUMED)
                self._let_go(task.group.job)  # any that must still wait is held back again

    def _unlist(self) -> None:
        for job in self._listed or ():
            job.to_resume = 0
        self._listed = None

    def _let_go(self, job: Job) -> None:
        self._held.pop(job, None)
        self._told.discard(job)
        keys, job.awaiting_user = job.awaiting_user, []
        for key in keys:
            self._waits.remove(key, Wait.USER)
