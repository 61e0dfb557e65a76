"""What one client was told of its jobs, which the scheduler's history may not contradict."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from simulator.work import Work
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause


class Told:
    def __init__(self, work: Work) -> None:
        self._work = work
        self._tasks = defaultdict[int, set[int]](set)  # by job
        self._wanted = defaultdict[int, set[int]](set)
        self._finished: set[int] = set()  # at any time
        self.failed: set[int] = set()  # and not taken back since
        self._unclear: set[int] = set()  # the client may have missed the latest news of these
        self._retried: set[int] = set()  # perhaps: these were still failed after a retry
        # Scripts' tasks, which the scheduler retries unasked, with the outcome that a `wait` gave.
        self.adopted: dict[int, str] = {}

    def sent(self, change: link.Change) -> None:
        if isinstance(change, link.Submit):
            self._tasks[change.job].update(spec.key for spec in change.tasks)
            self._wanted[change.job].update(change.want)
        elif isinstance(change, link.Retry):
            self._unclear.update(change.keys)

    def heard(self, message: link.ToClient) -> None:
        if isinstance(message, link.Finished):
            if self._retried:
                self._mend(message.keys)
            self._finished.update(message.keys)
            self._unclear.difference_update(message.keys)
        elif isinstance(message, link.Failed) and message.failure.cause is not Cause.CANCELLED:
            self.failed.update(message.keys)
            self._unclear.difference_update(message.keys)
        elif isinstance(message, link.Retried):
            self.failed.difference_update(message.keys)
            self._retried = self.failed - self._finished
            self._unclear.update(message.keys)

    def refused_values(self, keys: list[int]) -> None:
        """A collection has failed, and does not say for which of these."""
        self._unclear.update(self._finished.intersection(keys))

    def jobs_of(self, keys: set[int]) -> set[int]:
        return {job for job, wanted in self._wanted.items() if wanted & keys}

    def outcomes(self) -> Iterator[tuple[int, str]]:
        """Of each job whose outcome follows from what was heard."""
        for job, wanted in self._wanted.items():
            if scripts := wanted & self.adopted.keys():
                yield from ((job, self.adopted[key]) for key in scripts if self.adopted[key])
            elif (wanted & self.failed) - self._finished - self._unclear:
                yield job, "failed"
            elif wanted <= self._finished - self.failed - self._unclear and self._is_whole(job):
                yield job, "finished"

    def _mend(self, keys: list[int]) -> None:
        """These have finished. So have their inputs, though no news names a released one."""
        stack, inputs = list(keys), set[int]()
        while stack:
            found = {dep.key for dep in self._work.tasks[stack.pop()].deps} - inputs
            inputs |= found
            stack += found
        mended = (inputs & self._retried) - self._finished
        self._retried -= inputs
        self.failed -= mended
        self._finished |= mended

    def _is_whole(self, job: int) -> bool:
        """Whether all its tasks lead to wanted ones."""
        unreached, stack = set(self._tasks[job]), list(self._wanted[job])
        while stack:
            if (key := stack.pop()) in unreached:
                unreached.remove(key)
                stack += (dep.key for dep in self._work.tasks[key].deps)
        return not unreached
