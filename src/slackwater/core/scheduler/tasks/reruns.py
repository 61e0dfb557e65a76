"""Keeps an original that returns from being used while its task is half way through a new run."""

from __future__ import annotations

from collections import Counter
from collections.abc import Container, Iterator
from contextlib import contextmanager

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts, Remaking, process_mark
from slackwater.core.state.records import FAILED, MISSING, Result, Task, Wait, Worker

REST_SECONDS_A_TASK = 2e-5  # between looks at what follows from unfinished runs


def _sent_to(process: int) -> int:
    return Remaking.SENT - 1 + process_mark(process)


class Reruns:
    """A second run repeats what its task sends to servers, seen or not, and may empty a table and
    fill it again. That is whole only when the run has got to its end, so until then the original is
    on record but not ready. The same goes for the runs of tasks that it was made from. Meanwhile no
    run begins that only such originals need.

    The journal says which tasks are being made again, so that after a restart the results that
    had been lost are held up, and no others. Nothing waits for a task that is `repeatable`.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._facts = Facts(cluster)
        self._is_restoring = False
        self._sent: Counter[Task] = Counter()  # runs since it last finished, that may have begun
        self._behind: tuple[float, set[Task]] | None = None  # as of when
        self._next_look = 0.0
        self._originals: dict[Task, None] = {}  # that are back, and held up
        self._needless: set[Task] | None = None  # as of the last look
        self._put_off: list[Task] = []
        self._older: dict[Worker, Container[int]] = {}  # see `older_than_runs`

    @contextmanager
    def restoring(self, running: set[int], copies: set[tuple[int, int]]) -> Iterator[None]:
        """Surrounds the judging of copies after a restart, when no task is active yet.

        `copies` are keys, with their holders' processes. A run has finished while there was no
        scheduler if the process that it was sent to has a copy.
        """
        remaking = self._cluster.remaking
        sent = {key for key, stage in remaking.items() if stage >= Remaking.SENT}
        sent -= {key for key, process in copies if remaking.get(key) == _sent_to(process)}
        begun = sent | (running & (remaking.keys() | {key for key, _ in copies}))
        for result in self._cluster.results(sorted(begun)):
            self.sent(result.task)
        self._is_restoring, self._behind = True, None
        yield
        self._is_restoring, self._behind = False, None

    @contextmanager
    def older_than_runs(self, worker: Worker, keys: Container[int]) -> Iterator[None]:
        """Surrounds the judging of copies that don't come from the runs this worker was sent."""
        self._older[worker] = keys
        try:
            yield
        finally:
            self._older.pop(worker, None)

    def needed(self, task: Task) -> None:
        if task.result.checksum and task.key not in self._cluster.remaking:
            self._note(task, Remaking.NEEDED)

    def sent(self, task: Task) -> None:
        if task.result.checksum and not task.is_repeatable:
            if task.sent_to is not None:  # or else an earlier scheduler sent it
                self._note(task, _sent_to(task.sent_to))
            self._sent[task] += 1
            self._behind = None

    def handed_back(self, task: Task) -> None:
        """Its latest run had not begun."""
        if self._sent[task] > 1:
            self._sent[task] -= 1
        elif self._sent.pop(task, None):
            self._note(task, Remaking.NEEDED)

    def failed(self, task: Task) -> None:
        """Its run is over, so an original that is awaited has nothing to wait for."""
        self._note(task, Remaking.NEEDED)

    def finished(self, task: Task) -> None:
        if self._cluster.remaking:
            self._note(task, Remaking.OVER)
        self.forget(task)

    def forget(self, task: Task) -> None:
        self._sent.pop(task, None)
        self._originals.pop(task, None)

    def is_unfinished(self, task: Task) -> bool:
        return task in self._sent

    def holds_up(self, task: Task, worker: Worker) -> bool:
        """Whether a copy that this worker has come back with must wait for a later run."""
        is_its_own = task.sent_to == worker.process and task.key not in self._older.get(worker, ())
        is_later = task in self._sent and not is_its_own
        if task.state in (MISSING, FAILED) or not (is_later or task in self._behind_runs()):
            return False
        self._originals[task], self._needless = None, None
        return True

    def is_clear(self, task: Task) -> bool:
        """Whether a copy that no worker made could stand for it at once."""
        is_held_up = task in self._sent or task in self._behind_runs()
        return task.state in (MISSING, FAILED) or not is_held_up

    def puts_off(self, task: Task) -> bool:
        """Whether it would begin a needless second run. If so, it is listed until `resumed`."""
        if is_needless := bool(self._originals) and task in self._only_for_originals():
            self._put_off.append(task)
        return is_needless

    def resumed(self) -> list[Task]:
        """Those that were put off, and have ended since, or are needed after all."""
        if not self._put_off or self._needless is not None:
            return []
        needless, listed = self._only_for_originals(), self._put_off
        self._put_off = [task for task in listed if task in needless]
        return [task for task in listed if task not in needless]

    def waits(self) -> Iterator[tuple[int, Wait]]:
        return ((task.key, Wait.NEEDLESS) for task in self._put_off)

    def is_spared(self, task: Task) -> bool:
        """Whether it has a copy on record, and no run of its own needs finishing."""
        return self.has_original(task) and task not in self._sent

    def has_original(self, task: Task) -> bool:
        return task in self._originals and bool(task.result.holders)

    def freed(self) -> list[Task]:
        """The tasks whose originals have no run left to wait for."""
        now, self._behind = self._cluster.now, None
        if self._originals and now < self._next_look:
            return []
        walked, self._needless = len(self._needless or ()), None
        behind = self._behind_runs() if self._originals else set()
        self._next_look = now + REST_SECONDS_A_TASK * (len(behind) + walked)
        due = [task for task in self._originals if not (task in self._sent or task in behind)]
        for task in due:
            del self._originals[task]
        return [task for task in due if task.active and task.result.holders]

    def _note(self, task: Task, stage: int) -> None:
        if stage != self._cluster.remaking.get(task.key, Remaking.OVER):
            self._facts.record(task.result, Fact.REMAKING, int(stage))

    def _is_under_way(self, task: Task) -> bool:
        if not task.result.checksum:
            return False
        if self._is_restoring:
            return task.state != FAILED and (
                task in self._sent or task.key in self._cluster.remaking
            )
        return task.active and task.state != MISSING

    def _only_for_originals(self) -> set[Task]:
        """The tasks that only originals which are back need, and no run that has to go on."""
        if self._needless is None:
            self._needless, uses = set(), Counter[Result]()
            stack = [each for each in self._originals if each.active and self.is_spared(each)]
            met = set(stack)
            while stack:
                for dep in stack.pop().deps:
                    uses[dep] += 1
                    task = dep.task
                    is_unbegun = task.active and task.exchange is None and task not in self._sent
                    if uses[dep] == dep.refs and is_unbegun and task not in met:
                        self._needless.add(task)
                        stack.append(task)
        return self._needless

    def _behind_runs(self) -> set[Task]:
        """The tasks being made again that wait for a run which is unfinished."""
        now = self._cluster.now
        if self._behind is None or self._behind[0] != now:
            behind = set[Task]()
            stack = list(filter(self._is_under_way, self._sent))
            while stack:
                for result in stack.pop().results:
                    for task in result.dependents or ():
                        if task not in behind and task.deps and self._is_under_way(task):
                            behind.add(task)
                            stack.append(task)
            self._behind = now, behind
        return self._behind[1]
