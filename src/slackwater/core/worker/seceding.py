"""Lets a task that waits for other tasks give up its slot.

It keeps its process and its memory, and a spare process takes its place. So each waiting task costs
memory, and the deepest tasks go first, since their end lets the most waiting ones end.
"""

from __future__ import annotations

from collections import Counter

from slackwater.config.limits import MIB
from slackwater.core.worker.admission import Admission
from slackwater.core.worker.grants import MOST_WAIT_SECONDS
from slackwater.core.worker.paging import LEAST_WINDOW
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.plugins import plugin_name

LEFT_BEHIND = 16 * MIB  # by earlier tasks in a waiting task's process: more is worth a restart
PATIENCE_SECONDS = 3.0  # for which waiting tasks may keep memory from others
RELIEF_SECONDS = 0.5  # for what one task gave up to reach the others
OUSTING_SECONDS = 2 * MOST_WAIT_SECONDS  # within which a task is ousted, if any may be
CALL_SECONDS = 30.0  # for which a call waits for a task in a home, which may be waiting for it
_TIED = (
    "must run in the process that set up the plugin {}, where another task {}. Declare "
    "that plugin's scope, so that tasks can have processes of their own"
)


class Seceding:
    def __init__(self, store: Store, slots: Slots, tasks: Tasks, admission: Admission) -> None:
        self._store = store
        self._slots = slots
        self._admission = admission
        self._tasks = tasks
        self._endings = tasks.endings
        self._refused = 0  # the latest task to be refused, which returns if nowhere has room
        self._stuck_for = self._ticked_at = 0.0
        self._held_calls: dict[Task, float] = {}  # for how long

    def advance(self) -> None:
        """Lets only deeper tasks start while waiting ones hold much."""
        slots, seceded = self._slots, self._slots.seceded
        slots.least_depth = 0
        crowded = seceded and sum(each.held for each in seceded) > self._store.ledger.usable // 4
        if crowded and self._store.now - max(each.started for each in slots.all) < PATIENCE_SECONDS:
            slots.least_depth = 1 + max(map(_depth, seceded))

    def tick(self, stalled: bool) -> None:
        now = self._store.now
        # A waiting process is answered and asks again, so one look may miss that it is stuck.
        elapsed, self._ticked_at = min(now - self._ticked_at, 1.0), now
        self._refuse_calls(elapsed)
        is_stuck = self._is_stuck(stalled)
        self._stuck_for = max(self._stuck_for + (elapsed if is_stuck else -elapsed), 0)
        if is_stuck and self._stuck_for > PATIENCE_SECONDS:
            self._break_deadlock(stalled)
            self._stuck_for -= RELIEF_SECONDS

    def _is_stuck(self, stalled: bool) -> bool:
        """Whether there is a lack of memory that only the end of waiting tasks could relieve."""
        slots, admission = self._slots, self._admission
        waiting = any(each.has_seceded or each.is_blocked for each in slots.all)
        if self._locked_out() is not None or self._kept_from_home():
            return True
        if not waiting or slots.tree.ending or self._store.leaving:
            return False
        if sum(max(s.held, s.expected) for s in slots.working()) > self._store.ledger.usable // 16:
            return False
        now, hungry = self._store.now, [e for e in slots.all if e.task and e.waiting_since]
        if len(hungry) > 1 and all(now - (e.stuck_since or now) < OUSTING_SECONDS for e in hungry):
            return False  # one of them may be about to be ousted
        lacking = admission.blocked or admission.holding_back
        return (stalled and bool(slots.seceded)) or lacking

    def _locked_out(self) -> Task | None:
        """A task that can run only in the process of one that may be waiting for it."""
        slots = self._slots
        for task in slots.queue if any(each.kept for each in slots.seceded) else ():
            keeper = slots.keeper_for(task)
            if keeper in slots.seceded and _depth(keeper) < task.run.depth:
                return task
        return None

    def _behind_homes(self) -> list[tuple[Task, Process, str]]:
        """Queued tasks that need a busy home, each with that and with its tied plugin."""
        setup = self._slots.setup
        return [
            (task, home, plugin_name(line.tied[0]))
            for home in self._slots.all
            if home.is_home and (line := setup.lines.get(home.line))
            for task in self._slots.queue
            if setup.present_line(task.run.user) is line and setup.goes_home(task.run, line)
        ]

    def _kept_from_home(self) -> list[tuple[Task, str]]:
        """Those that a task which is seen to wait may be waiting for. One that was stopped will
        soon be ended anyway, so only its possible children are refused."""
        since = self._store.now - PATIENCE_SECONDS
        return [
            (task, plugin)
            for task, home, plugin in self._behind_homes()
            if (home.has_seceded or home.is_blocked)
            and ((home.started < since and not _is_stopped(home)) or task.run.depth > _depth(home))
        ]

    def _refuse_calls(self, elapsed: float) -> None:
        """A wait on a file or a socket is not seen, so a call's own wait has a limit."""
        held, self._held_calls = self._held_calls, {}
        for task, _, plugin in self._behind_homes():
            if task.run.sets_up:
                self._held_calls[task] = held.get(task, 0.0) + elapsed
                if self._held_calls[task] > CALL_SECONDS:
                    text = _TIED.format(plugin, f"has kept it waiting for {CALL_SECONDS:g} s")
                    self._endings.end(task, Failure(Cause.REFUSED, text))

    def _break_deadlock(self, stalled: bool) -> None:
        """By the gentlest means. Of the seceded tasks at one depth, the oldest always stays."""
        slots, queue = self._slots, self._slots.queue
        self._tasks.board.clear()
        if task := self._locked_out():
            reason = "takes a result that can't be pickled, from the process of a task that waits"
            return self._endings.end(task, Failure(Cause.NO_ROOM, reason))
        if kept_out := self._kept_from_home():
            for task, plugin in kept_out:
                self._endings.end(task, Failure(Cause.NO_ROOM, _TIED.format(plugin, "is waiting")))
            return
        depths = Counter(map(_depth, slots.seceded))
        hungry = [each.task for each in slots.all if each.task and each.waiting_since is not None]
        since = self._store.now - RELIEF_SECONDS
        just_asked = any((each.waiting_since or 0) > since for each in slots.all)
        # Nothing here can be waiting for these, and a child may be behind them.
        for task in [task for task in queue if depths and task.run.depth <= min(depths)]:
            if not (task.run.sets_up or task.run.once):
                self._endings.end(task)
        deeper = [task for task in queue if depths and task.run.depth > min(depths)]
        # Those that are only behind one that waits for memory may well fit.
        held_up = hungry or [task for task in deeper if task.waiting_since] or deeper
        rivals = [each for each in slots.seceded if depths[_depth(each)] > 1]
        rivals += [each for each in slots.all if each.is_blocked and not each.has_seceded]
        if len(slots.seceded) > 1 or any(task.run.key == self._refused for task in held_up):
            rivals += filter(self._would_be_smaller, slots.seceded)
        rivals = [
            each for each in rivals if (it := each.task) and not (it.run.once or it.must_go_on)
        ]
        if rivals and (held_up or stalled):
            self._endings.oust(max(rivals, key=lambda each: (-_depth(each), each.started)))
        elif (held_up or stalled) and (pageable := self._pageable()):
            self._endings.paging.begin(pageable)
            self._stuck_for = 0.0
        elif held_up and not (slots.working() or just_asked):
            held = sum(each.held for each in slots.seceded) // MIB
            task = max(held_up, key=lambda task: task.run.depth)
            self._refused = task.run.key
            reason = f"does not fit beside {depths.total()} waiting tasks that hold {held:,} MiB"
            if any(each.task and each.task.must_go_on for each in slots.seceded):
                reason += (
                    ". Those that have had side effects were not started again to make room. "
                    "If they may be, give them retries or annotate them repeatable"
                )
            self._endings.end(task, Failure(Cause.NO_ROOM, reason))

    def _pageable(self) -> Process | None:
        """The largest waiting task whose memory could go to the disk, or else one that lacks it."""
        able = list(filter(self._endings.paging.may_begin, self._slots.all))
        waiting = [e for e in able if (e.has_seceded or e.is_blocked) and e.held > LEAST_WINDOW]
        hungry = [each for each in able if each.request and not self._slots.working()]
        return max(waiting or hungry, key=lambda each: each.held, default=None)

    def _would_be_smaller(self, slot: Process) -> bool:
        """Whether a task should start again in a new process, which has only shared imports."""
        assert slot.task is not None
        line = self._slots.setup.lines.get(slot.line)
        is_older = (line and line.template) not in (None, *slot.lineage())
        return not slot.task.ousted and (is_older or slot.left_behind > LEFT_BEHIND)


def _is_stopped(slot: Process) -> bool:
    return slot.task is not None and slot.task.abandoned


def _depth(slot: Process) -> int:
    assert slot.task is not None
    return slot.task.run.depth
