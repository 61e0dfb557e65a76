"""Gives back running tasks that a crawling machine keeps from getting on.

The other end is `core.scheduler.placement.crawlers`. See journal/crawling-machines.md.
"""

from __future__ import annotations

from dataclasses import dataclass

from slackwater.core.worker.endings import may_run_again
from slackwater.core.worker.events import Ended, Hindered
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.tasks import Crawling as Report
from slackwater.protocol.tasks import Leave, MayLeave

WINDOW_SECONDS = 1.0  # at least, of one measurement. Shorter tasks are not watched
CRAWLING = 0.75  # of a task's time, lost in measurements one after the other
LEAST_LOST = 3.0  # seconds. A machine that is lost outright costs about as many
MOST_TIMES = 100.0


@dataclass(slots=True)
class _Spell:
    lost: float = 0.0
    may_leave: bool = False


class Crawling:
    """A task leaves once a spell has cost it as much time as it would take to get as far again. So
    it ends at most about twice as late as it could have, whenever the machine recovers. One pause
    is no spell, however long, and a task that may have had a side effect stays.

    It may have one just as it is killed. So it goes back only once its process has ended, when the
    record of its effects is final."""

    def __init__(self, store: Store, slots: Slots, tasks: Tasks) -> None:
        self._store = store
        self._slots = slots
        self._tasks = tasks
        self._spells: dict[Task, _Spell] = {}
        self._crawls = False  # by the latest measurement
        self._orders: list[Leave] = []
        self._leaving: dict[int, tuple[Task, str]] = {}  # and why, by the process that is ending

    def hindered(self, news: Hindered) -> None:
        """The driver has just reported any effects."""
        earlier, self._spells, had_crawled = self._spells, {}, self._crawls
        stood = news.stood if news.stood >= CRAWLING * news.seconds else 0.0
        self._crawls = bool(stood) or any(self._loss(each, news) for each in self._slots.all)
        if not self._crawls:
            return
        self._tasks.board.clear()
        total, share, leaving = 0.0, stood / news.seconds, list[Process]()
        for slot in self._slots.all:
            if (task := slot.task) and (lost := self._loss(slot, news)):
                age, spell = self._store.now - slot.started, earlier.get(task) or _Spell()
                self._spells[task], spell.lost = spell, spell.lost + lost
                total, share = total + lost, max(share, lost / min(age, news.seconds))
                if spell.may_leave and spell.lost >= max(LEAST_LOST, age - spell.lost):
                    leaving.append(slot)
        keys, times = [each.run.key for each in self._spells], 1 / max(1 - share, 1 / MOST_TIMES)
        total = max(total, stood * self._slots.count)  # others wait for its results too
        self._store.outbox.append(Report(keys, total if had_crawled else 0.0, times))
        self._give_back(leaving, "its machine crawls")

    def may_leave(self, answer: MayLeave) -> None:
        for task, spell in self._spells.items():
            spell.may_leave = task.run.key in answer.keys

    def must_leave(self, order: Leave) -> None:
        """Effects are known only on a tick."""
        self._orders.append(order)

    def tick(self) -> None:
        while self._orders:
            order = self._orders.pop()
            self._tasks.board.clear()
            named = (e for e in self._slots.all if e.task and e.task.run.number in order.runs)
            self._give_back(list(named), order.reason)

    def ended(self, news: Ended) -> None:
        task, reason = self._leaving.pop(news.slot, (None, ""))
        if task is None or self._tasks.assigned.get(task.run.key) is not task:
            return
        if task.abandoned:
            return self._tasks.endings.end(task)
        if news.may_have_acted and not task.run.may_start_again:
            text = (
                f"was stopped, because {reason}, but had a side effect just then, so it was not "
                "started again. Check what it had done, and then retry it"
            )
            return self._tasks.endings.end(task, Failure(Cause.CRASHED, text))
        text = f"RuntimeWarning: a task was stopped and will start again, because {reason}"
        self._tasks.printing.say(Output(task.run.key, "warning", text))
        self._tasks.endings.end(task)

    def _loss(self, slot: Process, news: Hindered) -> float:
        """0 unless its task has lost most of its time."""
        if slot.task is None or (age := self._store.now - slot.started) < WINDOW_SECONDS:
            return 0.0
        seconds = min(news.seconds, age)
        lost = min(max(news.stood, news.starved.get(slot.task.run.key, 0.0)), seconds)
        return lost if lost >= CRAWLING * seconds else 0.0

    def _give_back(self, slots: list[Process], reason: str) -> None:
        for slot in slots:
            if (task := slot.task) and _is_harmless(slot, task):
                self._leaving[slot.index] = task, reason
                self._slots.end(slot)


def _is_harmless(slot: Process, task: Task) -> bool:
    """One with a client may hold a lock, or have children that have yet to report an effect."""
    is_bound = task.must_go_on or task.has_client or task.abandoned or task.run.alone
    return may_run_again(slot) and not is_bound
