"""When a worker takes its next step, so that one step serves many tasks' ends."""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from slackwater.config.limits import MOST_OFFERS
from slackwater.core.worker.machine import WorkerMachine
from slackwater.protocol.slots import (
    Take,
)
from slackwater.runtime.worker.board import SharedBoard
from slackwater.runtime.worker.processes import TaskProcess


class Pacing:
    def __init__(
        self,
        machine: WorkerMachine,
        board: SharedBoard,
        step: Callable[[], None],
        is_closed: Callable[[], bool],
    ) -> None:
        self.has_news: Callable[[], object] = bool  # that has waited for the next step
        self._machine = machine
        self._board = board
        self._step = step
        self._is_closed = is_closed
        self._loop = asyncio.get_running_loop()
        self._gathering: asyncio.TimerHandle | None = None
        self._steps_seen, self._is_step_due = 0, False
        self._dealt: list[tuple[TaskProcess, Take]] = []  # and not yet woken

    def dealt(self, process: TaskProcess, take: Take) -> None:
        self._dealt.append((process, take))

    @property
    def is_gathering(self) -> bool:
        """Whether a step is sure to follow within its `linger`, if the machine needs one."""
        return self._gathering is not None

    def after_step(self) -> None:
        """A task's end is heard of at once, unless many are ending and plenty are on offer."""
        machine, board = self._machine, self._machine.board
        if self._dealt:
            self.wake_dealt()
        if machine.is_behind:
            return
        if machine.has_plenty and board.steps != self._steps_seen:
            if self._gathering is not None:
                self._gathering.cancel()
            self._gathering = self._loop.call_later(machine.linger, self._gather)
        self._steps_seen = board.steps
        if machine.has_plenty and self._gathering:
            self._board.listen(machine.settings.slots + len(board.offered) // 4)
        elif board.offered and self._board.listen(MOST_OFFERS):
            self._loop.call_soon(self._step)

    def wake_dealt(self) -> None:
        """Only after the offers, as a process may take the worker's core and find none."""
        for process, take in self._dealt:
            process.tell(take)
        self._dealt.clear()

    def _gather(self) -> None:
        self._gathering = None
        is_behind = self._machine.is_behind or self.has_news()
        if is_behind or self._board.listen(0) or self._board.listen(MOST_OFFERS):
            self._step()

    def step_soon(self) -> None:
        """Processes come to rest together, and one step serves all that have by then."""

        def step() -> None:
            self._is_step_due = False
            if not self._is_closed():
                self._step()

        if not self._is_step_due:
            self._is_step_due = True
            self._loop.call_soon(step)

    def step_now(self) -> None:
        if self._gathering is not None:
            self._gathering.cancel()
            self._gathering = None
        self._step()

    def catch_up(self) -> None:
        if self._machine.board.steps != self._steps_seen:
            self._step()
