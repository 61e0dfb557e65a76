"""What a worker has learnt of the large values that its tasks take, and which to keep or share."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass

from slackwater.config.limits import MIB
from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of

MOST_REMEMBERED = 1_024
LEAST_SAVED = 128 * MIB  # by sharing, or a sixteenth of memory; new forks lose what tasks cached

Name = tuple[int, int, Code]  # a key, a checksum, and the uploaded code that it is loaded with


@dataclass(slots=True, eq=False)
class Value:
    key: int
    stored_size: int
    size: int = 0  # when loaded
    uses: int = 0
    loads: int = 0
    is_reused: bool = False
    is_apart: bool = False  # each process keeps its own
    refusals: int = 0  # by processes that could not be forked

    @property
    def likely_size(self) -> int:
        return self.size or 4 * self.stored_size


class Values:
    def __init__(self, store: Store, files: Files, slots: int) -> None:
        self._store = store
        self._files = files
        self._slots = slots
        self._known: OrderedDict[Name, Value] = OrderedDict()
        self._cheap: OrderedDict[int, None] = OrderedDict()  # keys; arrays, mostly

    def of(self, task: Task) -> list[Value]:
        """Those of a task's large inputs that are to be kept loaded."""
        if task.reused:
            task.reused = [each for each in task.reused if each.key not in self._cheap]
        if not task.reused or task.stepwise:
            return []
        return list(filter(self._is_kept, self._find(task)))

    def note_start(self, task: Task) -> None:
        for value in self._find(task):
            value.uses += 1

    def note_cheap(self, value: Value) -> None:
        self._cheap[value.key] = None
        if len(self._cheap) > MOST_REMEMBERED:
            self._cheap.popitem(last=False)

    def may_share(self, value: Value) -> bool:
        """With one slot, that is known only once tasks have made it load the value again."""
        return not (value.is_apart or (self._slots == 1 and value.loads))

    def are_worth_sharing(self, values: list[Value]) -> bool:
        """Of values that one process has loaded. It sets them apart if they never will be."""
        if not values or all(each.is_apart for each in values):
            return False
        size, usable = total_size(values), self._store.ledger.usable
        if any(each.loads > 2 for each in values) and size < usable // 3:
            return True  # tasks change it, and a fork undoes that faster than a load
        if size * (self._slots - 1) >= min(LEAST_SAVED, usable // 16):
            return any(each.is_reused for each in values)
        for value in values:
            value.is_apart = self._slots > 1
        return False

    def _find(self, task: Task) -> list[Value]:
        code, found = self._files.code(task.run.files, session_of(task.run.key), task.run.user), []
        for each in task.reused:
            name = each.key, each.checksum, code
            if (value := self._known.get(name)) is None:
                value = self._known[name] = Value(each.key, each.size)
            self._known.move_to_end(name)
            value.is_reused |= each.hot or value.uses > 1 or self._store.uses.get(each.key, 0) > 1
            found.append(value)
        while len(self._known) > max(MOST_REMEMBERED, len(found)):
            self._known.popitem(last=False)
        return found

    def _is_kept(self, value: Value) -> bool:
        """On its first use, only if that can hardly be in the task's way."""
        return (
            value.is_reused or value.uses > 0 or value.stored_size < self._store.ledger.usable // 32
        )


def total_size(values: Iterable[Value]) -> int:
    return sum(each.size for each in values)
