"""Why a task whose inputs are ready may still not start."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

from slackwater.core.scheduler.base.tuning import REST_SECONDS_AN_INPUT, WIDE_TASK
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Wait


class Waits:
    """The only writer of `Cluster.waits`. Whoever adds a reason removes it, and can list its own,
    so that `invariants.validate` sees one that was left behind."""

    def __init__(self, cluster: Cluster, cleared: Callable[[Task], None]) -> None:
        """`cleared` is told of a task whose last reason has gone."""
        self._cluster = cluster
        self._cleared = cleared
        self._resting: dict[int, float] = {}  # until when
        self._for_leases: list[int] = []
        self._for_journal: Counter[int] = Counter()

    def add(self, key: int, reason: Wait) -> None:
        self._cluster.waits.setdefault(key, []).append(reason)

    def remove(self, key: int, reason: Wait) -> None:
        cluster = self._cluster
        cluster.waits[key].remove(reason)
        if not cluster.waits[key]:
            del cluster.waits[key]
            if task := cluster.tasks.get(key):
                self._cleared(task)

    def rest_if_wide(self, task: Task) -> None:
        """An input has gone. Each start takes a look at all of them, and more may go one by one."""
        if len(task.deps) + len(task.sections) >= WIDE_TASK:
            self.rest(task)

    def rest(self, task: Task) -> None:
        """Until the next tick at least."""
        if task.key not in self._resting:
            self.add(task.key, Wait.REST)
        width = len(task.deps) + len(task.sections)
        self._resting[task.key] = self._cluster.now + REST_SECONDS_AN_INPUT * width

    def add_if_inherited(self, key: int) -> None:
        if key in self._cluster.inherited:
            self.add(key, Wait.LEASE)
            self._for_leases.append(key)

    def end_inherited(self) -> None:
        self._cluster.inherited = set()
        while self._for_leases:
            self.remove(self._for_leases.pop(), Wait.LEASE)

    def add_until_written(
        self, key: int, saving: Callable[[Callable[[], object]], bool] | None = None
    ) -> None:
        """Until the journal's next write, unless `saving` says that it will call back."""
        history = self._cluster.history
        self.add(key, Wait.JOURNAL)
        self._for_journal[key] += 1
        if not (saving and saving(partial(self._written, key))):
            history.after_disk(partial(self._written, key))
            history.urgent = True

    def tick(self) -> None:
        for key in [key for key, until in self._resting.items() if until < self._cluster.now]:
            del self._resting[key]
            self.remove(key, Wait.REST)

    def waits(self) -> Iterator[tuple[int, Wait]]:
        yield from ((key, Wait.REST) for key in self._resting)
        yield from ((key, Wait.LEASE) for key in self._for_leases)
        yield from ((key, Wait.JOURNAL) for key in self._for_journal.elements())

    def _written(self, key: int) -> None:
        self._for_journal[key] -= 1
        if not self._for_journal[key]:
            del self._for_journal[key]
        self.remove(key, Wait.JOURNAL)
