"""Undoes in slices what came from a result, ahead of the report that replaces that result."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Generator, Iterator
from functools import partial

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume
from slackwater.core.scheduler.tasks.descent import has_made, must_stand
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.built_on import BuiltOn
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import FORGOTTEN, Task, Wait, Worker
from slackwater.protocol.tasks import Done
from slackwater.protocol.workers import Damaged


def _users(task: Task) -> list[Task]:
    return [user for result in task.results for user in result.dependents or ()]


def _last_first(source: Task) -> Iterator[Task | None]:
    """What was made from it, each after all that was made from that. None is a step of the walk."""
    seen, stack = KeyMap[Task](), [(source, _users(source))]
    while stack:
        task, users = stack[-1]
        if not users:
            stack.pop()
            yield task if stack else None
            continue
        if (user := users.pop()).key not in seen and has_made(user):
            seen[user.key] = user
            stack.append((user, _users(user)))
        yield None


class Undoing:
    """The report waits meanwhile, so the old generation is still the only one. A task is undone
    only once nothing that stands is made from it, so any event or restart may come between slices.
    `Generations` then judges the report as ever, and undoes what has been made since.
    """

    def __init__(
        self,
        built_on: BuiltOn,
        states: Transitions,
        lifecycle: Lifecycle,
        generations: Generations,
        report: Callable[[Worker, Done], None],
    ) -> None:
        self._built_on = built_on
        self._report = report
        self._states = states
        self._lifecycle = lifecycle
        self._generations = generations
        self.reports: deque[tuple[Task, Worker, Done]] = deque()
        self._sequels: dict[tuple[Worker, int], Callable[[], None]] = {}  # by copy

    def damaged(
        self, handle: Callable[[Worker, Damaged], None], worker: Worker, news: Damaged
    ) -> None:
        """If that copy's report is waiting, this is handled again after it."""
        handle(worker, news)
        if any(w is worker and done.copy == news.copy for _, w, done in self.reports):
            self._sequels[worker, news.copy] = partial(handle, worker, news)

    def puts_off(self, task: Task, worker: Worker, done: Done) -> bool:
        """For the report of a second run."""
        if done.read_later_output:  # which may have come from its first, by a run that was lost
            self._built_on.add(task)
        if self.reports and self.reports[0][2] is done:
            return False
        if not self._may_replace(task, worker, done):
            return False
        if not any(steps > chores.TASKS_AT_ONCE for steps, _ in enumerate(_last_first(task))):
            return False
        self.reports.append((task, worker, done))
        if len(self.reports) == 1:
            self._states.chores.start(self._work_off())
        return True

    def _may_replace(self, task: Task, worker: Worker, done: Done) -> bool:
        attempt = worker.runs.get(task.key) if worker.alive else None
        is_current = attempt is not None and done.run in (0, attempt.number)
        return is_current and self._generations.may_replace(task, done.checksum, done.meaning)

    def _work_off(self) -> Chore:
        """One at a time, as many results may have the same graph after them."""
        yield
        states = self._states
        while self.reports:
            task, worker, done = self.reports[0]
            undone, barred = list[Task](), list[int]()
            if (yield from self._survey(task, worker, done)) and task.needed:
                yield from self._undo(task, worker, done, undone, barred)
            sequel = self._sequels.pop((worker, done.copy), None)
            if worker.alive:
                self._generations.undone_ahead = len(undone)
                self._report(worker, done)
                self._generations.undone_ahead = 0
                if sequel:
                    sequel()
            states.wanted += undone
            for keys in consume(barred):
                yield from states.chores.spend(len(keys))
                for key in keys:
                    states.waits.remove(key, Wait.UNDOING)
            self.reports.popleft()

    def _survey(self, task: Task, worker: Worker, done: Done) -> Generator[None, None, bool]:
        """Whether all may be undone: see `descent.too_late`."""
        for each in _last_first(task) if self._may_replace(task, worker, done) else ():
            if each and each.state != FORGOTTEN and any(map(must_stand, each.results)):
                self._built_on.note(each)
            yield from self._states.chores.spend(1)
        return self._may_replace(task, worker, done)

    def _undo(
        self, task: Task, worker: Worker, done: Done, undone: list[Task], barred: list[int]
    ) -> Chore:
        for each in _last_first(task):
            if each and _is_last(each):
                is_too_late = self._built_on.has(each) or any(map(must_stand, each.results))
                if is_too_late or not self._may_replace(task, worker, done):
                    return
                keeps_inputs = each.keeps_inputs
                self._generations.undo([each])
                undone.append(each)
                if keeps_inputs:  # which must not be let go meanwhile
                    self._states.waits.add(each.key, Wait.UNDOING)
                    barred.append(each.key)
                    self._lifecycle.activate(each.result)
            yield from self._states.chores.spend(1)


def _is_last(task: Task) -> bool:
    is_in_use = task.state != FORGOTTEN and task.result.checksum >= 0  # and not disputed
    return is_in_use and has_made(task) and not any(map(has_made, _users(task)))
