"""Passes tasks and set-up to `check`. A process that has no use for that never loads it."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import cached_property
from typing import TYPE_CHECKING

from slackwater.protocol.base import session_of
from slackwater.protocol.slots import COVER_MARK, Execute, Raised, Result
from slackwater.system.versions import package_folders, packages_in
from slackwater.task.setup import SetUp

if TYPE_CHECKING:
    from slackwater.task.coverage.check import Check

Outcome = Result | Raised | None


class Watch:
    def __init__(self, setup: SetUp, scratch: str) -> None:
        self._setup, self._scratch = setup, scratch
        self._folders = package_folders()
        self._packages = packages_in(self._folders)
        self._has_served = False
        self._has_served_unwatched = False  # a task with no cover, whose looks are not listed
        self._has_new_forks = True  # its parent has served no task
        setup.plugins.watching = self._setting_up

    @cached_property
    def _check(self) -> Check:
        from slackwater.task.coverage.check import Check

        return Check(self._setup, self._scratch, self._folders, self._packages)

    def _setting_up(self, owner: str | int) -> AbstractContextManager[None]:
        return self._check.setting_up(owner)

    def after_fork(self) -> None:
        self._has_new_forks = not self._has_served

    def is_unfit_for(self, order: Execute) -> bool:
        """Whether this task could be kept only if it ran in a new process."""
        if not (order.payload.endswith(COVER_MARK) and self._has_served and self._has_new_forks):
            return False
        return self._has_served_unwatched or self._check.is_unfit_for(order)

    def run(self, order: Execute, execute: Callable[[], Outcome]) -> Outcome:
        if order.sets_up:
            self._check.note_run(order.key)
            with self._setting_up(session_of(order.key)):
                return execute()
        is_first, self._has_served = not self._has_served, True
        if not order.payload.endswith(COVER_MARK):
            self._has_served_unwatched = True
            return execute()
        if is_first:
            self._check.note_first_task()
        with self._check.listed() as found:
            outcome = execute()
        uncovered = self._check.uncovered(order, found)
        if self._has_served_unwatched:
            uncovered = "followed an uncached one in a process that can't be replaced"
        if isinstance(outcome, Result):
            outcome.uncovered = uncovered.encode(errors="backslashreplace").decode()
        return outcome
