"""Has a worker's task processes share one loaded copy of a large value that many tasks take.

The process that loads it becomes a holder, and task processes are forked from that. A fork copies
the pages that it writes to, and reading an object writes to its reference count. Those copies are
charged like any memory. A fork is replaced once it has copied much, or changed the value.
A holder's fork may load another value, and become a holder of both. No process that has run a task
becomes one, since nothing shows what its modules' globals mean.
"""

from __future__ import annotations

from collections import OrderedDict

from slackwater.config.limits import MIB
from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.processes.holders import Holders
from slackwater.core.worker.processes.partitions import Partitions
from slackwater.core.worker.processes.process import Holder, Process, Value, total_size
from slackwater.core.worker.processes.setup import SetUp
from slackwater.core.worker.processes.tree import Tree
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of
from slackwater.protocol.live import COSTLY_BYTES, LARGE_VALUE, MOST_UNDONE, Costly, Loaded, Stale
from slackwater.protocol.slots import Placed
from slackwater.protocol.tasks import Input

TURN_SECONDS = 10.0  # for the tasks on one value, while others wait whose values don't fit too
LEAST_WEAR = 32 * MIB  # that is worth a new fork
MOST_STACKED = 8  # values in a holder, for tasks that take none of them to be put on top
MOST_REMEMBERED = 1_024  # values
MOST_GROUPS = 32
FEW_CHANGES = 2  # by tasks, for which no value is loaded again
MOST_RENEWALS = 2
LEAST_SAVED = 128 * MIB  # by sharing, or a sixteenth of memory; new forks lose what tasks cached


def _mark_kept(task: Task, inputs: list[Placed], values: list[Value]) -> None:
    """Those values are kept, and so are modest inputs that are hot or single."""
    by_key = {each.key: each for each in values}
    for each, placed in zip(task.run.inputs, inputs, strict=False):
        if each.hot or each.single:
            is_modest = COSTLY_BYTES <= each.size < LARGE_VALUE and not task.from_disk
            placed.keep = is_modest or each.key in by_key
            placed.is_partition = each.key in by_key and by_key[each.key].is_partition
            placed.is_one_of_many = each.is_one_of_many and not placed.is_partition
        elif each.key in by_key:
            placed.keep = placed.is_partition = True


class Sharing:
    def __init__(self, tree: Tree, setup: SetUp, files: Files, store: Store, slots: int) -> None:
        self.holders = Holders(tree, store)
        self.partitions = Partitions(tree, store)
        self._tree = tree
        self._setup = setup
        self._files = files
        self._store = store
        self._slots = slots
        # By key, checksum, and the uploaded code that each is loaded with.
        self._known: OrderedDict[tuple[int, int, Code], Value] = OrderedDict()
        self._loaded_at = 0.0
        self._all_cheap: dict[int, list[Input]] = {}  # the latest such inputs of each group

    def values_of(self, task: Task) -> list[Value]:
        """Those of a task's large inputs that are to be kept loaded.

        On its first use one is kept only if that can hardly be in the task's way.
        """
        small = self._store.ledger.usable // 32
        found = self._find(task) if task.reused and not task.stepwise else []
        found = [each for each in found if not each.is_partition or self.partitions.fits(each)]
        return [each for each in found if each.is_reused or each.uses or each.stored_size < small]

    def are_worth_sharing(self, process: Process, values: list[Value]) -> bool:
        """Of values that one process has loaded. It sets them apart if they never will be."""
        if all(each.is_apart for each in values):
            return False
        size, usable = total_size(values), self._store.ledger.usable
        if any(each.loads > 2 for each in values) and size < usable // 3:
            return True  # tasks change it, and a fork undoes that faster than a load
        if self._saves_much(size):
            return not process.is_used or any(each.is_reused for each in values)  # now or never
        for value in values:
            value.is_apart = self._slots > 1
        return False

    def holder_for(self, task: Task, values: list[Value]) -> Holder | None:
        """A new value goes on top of small ones, in case later tasks take them together."""
        setup, user = self._setup, task.run.user
        holders = [each for each in self.holders.sound() if setup.has_own(each.process, user)]
        if any(each.process.is_equipped for each in holders):  # their forks inherit that
            own = self._files.outfit_of(task.run)
            holders = [h for h in holders if not h.process.is_equipped or h.process.outfit == own]
        if useful := [each for each in holders if not each.values.isdisjoint(values)]:
            return max(useful, key=lambda each: (total_size(each.values & set(values)), -each.size))
        if not any(map(self._may_share, values)):
            return None
        room = self._store.ledger.usable * 2 // 3 - sum(each.likely_size for each in values)
        for each in holders:
            is_own = each.process.users == {user} and setup.is_current(each.process)
            is_own = is_own and each.process.outfit == self._files.outfit_of(task.run)
            fits = each.size < room and len(each.values) < MOST_STACKED
            if is_own and fits and self.holders.is_light(each, values):
                return each
        return None

    def note_holders(self, task: Task) -> None:
        """A queued task does not need the stored bytes of the values that a holder has."""
        values = self.values_of(task) if self.holders.all else []
        holder = self.holder_for(task, values) if values else None
        keys = frozenset(each.key for each in values if holder and each in holder.values)
        if keys != task.loaded:
            task.loaded, task.losses_when_staged = keys, -1

    def is_loading(self, values: list[Value]) -> bool:
        return any(value in each.offered for each in self._tree.leaves for value in values)

    def must_take_turns(self, task: Task, values: list[Value]) -> bool:
        """Whether loading these would push out values that other tasks here are about to use."""
        if all(each.is_partition for each in values):
            return self.partitions.must_wait(task, values)
        new = [each for each in values if each.key not in task.loaded]
        loading = [value for each in self._tree.leaves for value in each.offered]
        others = [each for each in self.holders.sound() if each.values.isdisjoint(values)]
        busy = sum(each.process.held for each in others if self.holders.is_busy(each))
        size = busy + sum(each.likely_size for each in new + loading)
        if not (new and (busy or loading)) or size < self._store.ledger.usable * 2 // 3:
            return False
        task.waiting_since = task.waiting_since or self._store.now
        turn_ends = max(task.waiting_since, self._loaded_at) + TURN_SECONDS
        return bool(loading) or self._store.now < turn_ends

    def foreseen(self, task: Task, process: Process) -> int:
        """What must fit besides tasks' own needs, if this task is to start in this process."""
        if not (growth := _growth(process, self.values_of(task))):
            return 0
        growth += sum(_growth(each, each.taken) for each in self._tree.leaves if each.taken)
        return growth + self._store.ledger.usable // 12  # short of a pause

    def mark(self, task: Task, inputs: list[Placed]) -> None:
        """Says which of a task's inputs are to be kept, whichever process takes it."""
        _mark_kept(task, inputs, self.values_of(task) if task.reused else [])

    def note_costly(self, said: Costly) -> None:
        """A hot frame that seemed cheap is kept as a partition once a task has hashed its labels.

        With a holder for each of many, tasks that take them in turn would each need a new process.
        """
        self.partitions.note_costly(said)
        for value in self._known.values() if said.is_index else ():
            if value.key == said.key and value.is_one_of_many and not value.is_partition:
                value.is_partition = value.is_apart = True
                value.is_cheap, value.uses = False, 0
                self._all_cheap.clear()

    def strike_cheap(self, task: Task) -> None:
        """From its `reused`. Most often they are the same tables as its siblings'."""
        group, reused = task.run.group, task.reused
        if self._all_cheap.get(group) == reused:
            task.reused = []
            return
        self.values_of(task)
        if not task.reused and all(each.hot for each in reused):
            if len(self._all_cheap) == MOST_GROUPS:
                self._all_cheap.clear()
            self._all_cheap[group] = reused

    def place(self, process: Process, task: Task, inputs: list[Placed]) -> None:
        """A task is starting. If it was taken from the board, it is too late to give `inputs`."""
        if not task.reused:
            return
        values = self.values_of(task)
        process.taken = values = [
            each for each in values if not each.is_partition or self.partitions.fits(each, process)
        ]
        for value in self._find(task):
            value.uses += 1
        process.users.add(task.run.user)
        self.holders.note_use(process.holder, task.run.user)
        new = [each for each in values if not (process.holder and each in process.holder.values)]
        new = [each for each in new if each.key not in task.loaded]
        process.offered = [] if process.card else list(filter(self._may_share, new))
        by_key = {value.key: value for value in values}
        for placed in inputs:
            if (kept := by_key.get(placed.key)) is not None:
                placed.offer, placed.is_changed = kept in process.offered, kept.renewals > 0
                placed.imports = kept.imports if placed.offer else ()
                placed.defer = placed.offer and process.is_used
                placed.defer &= self._saves_much(kept.size or 2 * kept.likely_size)
            elif placed.is_partition:
                placed.keep = False

    def loaded(self, process: Process, task: Task, said: Loaded) -> list[Value]:
        """Returns the values that it has for itself."""
        values = [each for each in process.taken if each.key in said.costly]
        for value in set(process.offered).difference(values):
            value.is_cheap = True
        process.offered = []
        if said.fresh and values:
            for value in (new := [e for e in values if e not in process.values] or values):
                value.size = max(value.size, (process.held - process.base) // len(new))
                value.loads += 1
            process.values.update(values)
            self._loaded_at = self._store.now
        process.base = max(process.base, process.held)
        process.expected = max(process.expected, process.held + task.scratch)
        return values

    def task_ended(self, fork: Process) -> None:
        holder, taken, fork.taken, fork.offered = fork.holder, fork.taken, [], []
        for value in taken:
            value.is_cheap |= value.is_partition and not self.partitions.pays(value)
        if holder is None or holder.values.isdisjoint(taken):
            return
        copied, added = fork.growth, max(fork.held - fork.base, 0)
        if not fork.has_copied:
            holder.first_copied, fork.has_copied = copied, True
        next_copied = max(copied, min(copied + added, holder.size))
        holder.copied = max(next_copied, holder.copied * 7 // 8 if holder.is_tried else 0)
        holder.is_tried, holder.used_at = True, self._store.now
        # If tasks touch the same pages, a new fork would only copy them again.
        most = max(LEAST_WEAR, 2 * holder.first_copied, holder.size // (2 * self._slots))
        fork.is_spent |= copied > most and added > holder.first_copied // 2

    def went_stale(self, fork: Process, said: Stale) -> None:
        """Replaces a holder whose forks keep ending with one that is ready for that."""
        for value in fork.holder.values if fork.holder and not fork.holder.is_retired else ():
            value.changes += value.key in said.changed
            most = max(FEW_CHANGES + value.stored_size // MOST_UNDONE, value.uses // 8)
            if value.changes > most and value.renewals < MOST_RENEWALS:
                value.changes, value.needs_new_process, value.imports = 0, True, tuple(said.modules)
                value.renewals += 1
                for holder in self.holders.sound():
                    if value in holder.values:
                        self.holders.retire(holder)

    def _saves_much(self, size: int) -> bool:
        return size * (self._slots - 1) >= min(LEAST_SAVED, self._store.ledger.usable // 16)

    def _may_share(self, value: Value) -> bool:
        """With one slot, that is known only once tasks have made it load the value again."""
        return not (value.is_apart or (self._slots == 1 and value.loads))

    def _find(self, task: Task) -> list[Value]:
        """Also strikes the cheap ones from the task's `reused`."""
        code, found = self._files.code(task.run.files, session_of(task.run.key), task.run.user), {}
        for each in task.reused:
            name = each.key, each.checksum, code
            if (value := self._known.get(name)) is None:
                value = self._known[name] = Value(each.key, each.size)
                value.is_partition = value.is_apart = value.is_reused = not (
                    each.hot or each.single
                )
            elif value.is_partition and (each.hot or each.single) and not each.is_one_of_many:
                value.is_partition = value.is_apart = value.is_cheap = False
            self._known.move_to_end(name)
            value.is_one_of_many = each.is_one_of_many
            value.is_reused |= each.hot or value.uses > 1 or self._store.uses.get(each.key, 0) > 1
            found[each.key] = value
        while len(self._known) > max(MOST_REMEMBERED, len(found)):
            self._known.popitem(last=False)
        task.reused = [each for each in task.reused if not found[each.key].is_cheap]
        return [found[each.key] for each in task.reused]


def _growth(process: Process, values: list[Value]) -> int:
    """What a process is likely to gain yet by these values, and to keep afterwards."""
    holder, growth = process.holder, total_size(process.lacks(values))
    if holder is not None and not holder.values.isdisjoint(values):
        growth += max(holder.copied - process.growth, 0)
    return growth
