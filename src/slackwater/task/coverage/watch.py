"""Passes tasks and set-up to `check`. A process that has no use for that never loads it."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import cached_property
from typing import TYPE_CHECKING

from slackwater.protocol.base import session_of
from slackwater.protocol.slots import COVER_MARK, Execute, Raised, Result
from slackwater.system import sources
from slackwater.task import worker
from slackwater.task.setup import SetUp

if TYPE_CHECKING:
    from slackwater.task.coverage.check import Check

Outcome = Result | Raised | None


class Watch:
    def __init__(self, setup: SetUp, scratch: str) -> None:
        self.has_served = False
        self._setup, self._scratch = setup, scratch
        self._attributes = vars(worker.get_worker())
        self._has_attributes = False  # that tasks have given the worker
        setup.plugins.watching = self._setting_up

    @cached_property
    def _check(self) -> Check:
        from slackwater.task.coverage.check import Check

        return Check(self._setup, self._scratch)

    def _setting_up(self, owner: str | int) -> AbstractContextManager[None]:
        return self._check.setting_up(owner)

    def is_unfit_for(self, order: Execute) -> bool:
        """Whether this task could be kept only if it ran in a new process."""
        has_cover = order.payload.endswith(COVER_MARK)
        return has_cover and self.has_served and self._check.is_unfit_for(order)

    def run(self, order: Execute, execute: Callable[[], Outcome]) -> Outcome:
        if order.sets_up:
            with self._setting_up(session_of(order.key)):
                return execute()
        self.has_served, code = True, self._setup.code
        loads, attributes = code.on_disk.loads, len(self._attributes)
        if has_cover := order.payload.endswith(COVER_MARK):
            with self._check.listed() as found:
                outcome = execute()
        else:
            outcome = execute()
        self._has_attributes |= len(self._attributes) > attributes
        may_hold = self._has_attributes or code.has_imported
        if has_cover:
            uncovered = self._check.uncovered(order, found, may_hold)
            if isinstance(outcome, Result):
                outcome.uncovered = uncovered.encode(errors="backslashreplace").decode()
        elif may_hold and ((has_imported := code.on_disk.loads > loads) or sources.has_any()):
            self._check.note_unwatched(has_imported)
        return outcome
