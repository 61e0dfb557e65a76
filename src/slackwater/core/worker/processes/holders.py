"""The holders of loaded values: which one a task should use, and which to evict."""

from __future__ import annotations

from slackwater.core.worker.processes.process import Holder, Process, Value, total_size
from slackwater.core.worker.processes.tree import Tree
from slackwater.core.worker.store import Store
from slackwater.protocol.live import Hold

BUSY_SECONDS = 0.3  # after its last use
UNUSED_SECONDS = 2.0  # after which a holder goes, if its memory is wanted
FORGOTTEN_SECONDS = 300.0  # after which it goes anyway
MOST_CARRIED = 8  # a task keeps at most this fraction of memory in values that it does not take


class Holders:
    """As with a result, one goes when it is released, or when memory is wanted and it is not."""

    def __init__(self, tree: Tree, store: Store) -> None:
        self.all: list[Holder] = []  # oldest first
        self.have_ended = False
        self._tree = tree
        self._store = store

    def sound(self) -> list[Holder]:
        """Those that may be forked, newest first."""
        return [each for each in reversed(self.all) if not each.is_retired]

    def promote(self, process: Process, values: list[Value], user: int) -> Holder:
        inherited = process.holder.values if process.holder else ()
        holder = Holder(process, {*values, *inherited}, self._store.now)
        holder.copied = holder.size // 3
        self.all.append(holder)
        self._tree.leaves.remove(process)
        self._tree.parents.append(process)
        process.task, process.values, process.users = None, set(), {user}
        self._tree.order(process, Hold())
        return holder

    def is_light(self, holder: Holder, values: list[Value]) -> bool:
        """Whether a task on these values, however long, would keep little else in memory."""
        others = holder.values.difference(values)
        is_small = total_size(others) <= self._store.ledger.usable // MOST_CARRIED
        return is_small and not any(map(self._is_released, others))

    def note_use(self, holder: Holder | None, user: int) -> None:
        while holder is not None:
            holder.used_at = self._store.now
            holder.process.users.add(user)
            holder = holder.process.holder

    def is_wanted(self, holder: Holder) -> bool:
        """By a task that is queued or running here."""
        return any(value.key in self._store.uses for value in holder.values)

    def is_busy(self, holder: Holder) -> bool:
        return self._store.now < holder.used_at + BUSY_SECONDS and self.is_wanted(holder)

    def tick(self, is_short: bool) -> None:
        """`is_short` says that memory is wanted."""
        store = self._store
        for holder in self.sound():
            running = [fork for fork in self._forks(holder) if fork.task]
            if running:
                holder.used_at = store.now
            if not holder.is_tried and any(store.now > fork.started + 1 for fork in running):
                holder.copied = max(each.growth for each in running)  # or few long ones would start
            is_wanted = self.is_wanted(holder)
            patience = UNUSED_SECONDS if is_short and not is_wanted else FORGOTTEN_SECONDS
            if store.now > holder.used_at + patience or self._is_wasteful(holder, is_short):
                self.retire(holder)
            elif is_short and is_wanted:  # the store keeps its tasks' inputs, which are not read
                for value in holder.values:
                    if (copy := store.copies.get(value.key)) and not copy.pins:
                        store.put_on_disk(copy)

    def evict(self) -> bool:
        """The least recently used that can end now. A wanted one goes only if no task can go on."""
        is_stuck = all(not each.task or each.waiting_since for each in self._tree.leaves)
        free = [h for h in self.sound() if not any(f.task or f.kept for f in self._forks(h))]
        if victims := [each for each in free if not self.is_wanted(each)] or free * is_stuck:
            self.give_up(min(victims, key=lambda each: each.used_at), [])
        return bool(victims)

    def give_up(self, holder: Holder, too_large: list[Value]) -> None:
        """Values that a task could not use while they were shared are not shared again."""
        for each in self._family(holder):
            for value in each.values:
                value.is_apart |= value in too_large or not each.is_tried
        self.retire(holder)

    def retire(self, holder: Holder) -> None:
        for each in self._family(holder):
            each.is_retired = True

    def end_retired(self) -> None:
        """After their forks, which would be charged for the pages of a holder that had ended."""
        for holder in [each for each in reversed(self.all) if each.is_retired]:
            if not self._forks(holder):
                self.end(holder)

    def end(self, holder: Holder) -> None:
        self.retire(holder)
        self.all.remove(holder)
        self.have_ended = True
        self._tree.end(holder.process)

    def _is_wasteful(self, holder: Holder, is_short: bool) -> bool:
        """Ending it costs a new load of its other values, and of those that are on top of it."""
        inherited = holder.process.holder.values if holder.process.holder else set()
        if not (released := list(filter(self._is_released, holder.values - inherited))):
            return False
        values = {value for each in self._family(holder) for value in each.values} - inherited
        values.update(value for fork in self._forks(holder) for value in fork.offered)
        most = self._store.ledger.usable // (MOST_CARRIED * (2 if is_short else 1))
        return total_size(released) > most or all(map(self._is_released, values))

    def _is_released(self, value: Value) -> bool:
        key = value.key
        return not (key in self._store.copies or key in self._store.uses)

    def _family(self, holder: Holder) -> list[Holder]:
        """It and the holders that descend from it."""
        return [each for each in self.all if holder.process in each.process.lineage()]

    def _forks(self, holder: Holder) -> list[Process]:
        return [each for each in self._tree.leaves if holder.process in each.lineage()]
