"""The values that a process keeps loaded. No task is given one that an earlier task has changed."""

from __future__ import annotations

import gc
import sys
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any

from slackwater.protocol.live import LARGE_VALUE, MOST_UNDONE, Hold, Loaded, Stale
from slackwater.protocol.slots import Placed
from slackwater.serialization import is_plain_data, pickle_bytes
from slackwater.system.collector import collector_paused
from slackwater.task import staying
from slackwater.task.data.draws import Given, Noting
from slackwater.task.data.mapping import ArenaMap
from slackwater.task.data.outputs import SpillFile
from slackwater.task.live import native
from slackwater.task.live.loading import CHEAP, LEAST_LAID_OUT, load_if_costly
from slackwater.task.process import descriptors, forking
from slackwater.task.process.imports import import_quietly, library_modules

if TYPE_CHECKING:
    from slackwater.task.live.watch import Watch

MOST_KEPT = 16
KEEP_SECONDS = 60.0
FORK_SECONDS = 0.05  # a check that takes longer costs more than a new fork and its first task

Name = tuple[int, int, tuple[str, ...]]  # a key, a checksum, and the uploaded code that loaded it


@dataclass(slots=True)
class _Value:
    value: Any
    watch: Watch
    generators: list[Given]
    is_large: bool
    is_partition: bool
    used_at: float
    uses: int = 0
    note_use: Callable[[], None] | None = None  # if it may have something of the user's modules
    could_undo: bool = False  # its changes, had it been loaded for that
    in_doubt: bool = False  # user code has run since it was last found intact
    is_lent: bool = False  # and was given it
    inherited: bool = False  # it can't be freed, and only a new fork can undo a change

    def is_intact(self, may_undo: bool) -> bool:
        watch = self.watch
        if not watch.sees_all or (self.inherited and watch.pickling_seconds > FORK_SECONDS):
            return not (self.in_doubt and self.is_lent)  # any use counts as a change
        if self.in_doubt and not watch.is_intact(may_undo):
            return False
        self.in_doubt = self.is_lent = False
        return True


class Kept:
    def __init__(
        self, arena: ArenaMap, spill_file: SpillFile, has_users_modules: Callable[[], bool]
    ) -> None:
        """With the user's modules, a process may have state that each of its forks would repeat."""
        self._has_users_modules = has_users_modules
        self.code: tuple[str, ...] = ()
        self.arena = arena
        self.spill_file = spill_file
        self._values: dict[Name, _Value] = {}
        # So that a task which takes none of them pays nothing for each.
        self._lent: set[Name] = set()
        self._are_in_doubt, self._tidy_until = False, 0.0
        self._changed: set[int] = set()  # the keys of those that tasks here have changed
        self._modules = 0  # how many it had when it was forked
        self._spoilt: list[_Value] = []  # freeing these would copy all of their pages
        self._unmapped: set[int] = set()  # once each, as a cheap one is then read from that map

    def __bool__(self) -> bool:
        """Whether it has values that may have to be freed."""
        return not all(each.inherited for each in self._values.values())

    @property
    def must_end(self) -> bool:
        """A change can't be undone in this process, which has nothing that must stay."""
        return bool(self._spoilt) and not staying.kept

    def last_words(self) -> Stale:
        """With what a better holder would need to know, if there could be one."""
        modules = library_modules() if self._spoilt else {}
        could_undo = any(each.could_undo for each in self._spoilt)
        if could_undo or max(modules.values(), default=-1) >= self._modules:
            return Stale(list(self._changed), list(modules))
        return Stale()

    def has(self, placed: Placed) -> bool:
        return bool(self._values) and self._check(self._name(placed))

    def load_reused(
        self, inputs: Collection[Placed], ask: Callable[[Loaded], object]
    ) -> float | None:
        """Comes before a task starts, and offers the large values to the worker.

        Returns the seconds spent, or None if this process leaves the task to another.
        """
        if self._values:
            self._make_way(inputs)
        if not inputs or not (reused := [each for each in inputs if each.keep]):
            return 0.0
        if is_offering := any(each.offer for each in reused):
            self.check(everything=True)
        lacking = [each for each in reused if not (self.has(each) or each.is_absent)]
        if self.must_end:
            return None
        if deferred := [each.key for each in lacking if each.defer and self._has_objects(each)]:
            ask(Loaded(deferred, fresh=False, forkable=False, has_deferred=True))
            return None
        started = time.perf_counter()
        with collector_paused():
            new = [each for each in lacking if self.has(each) or self._load(each)]
            if (fresh := any(each.size >= LARGE_VALUE for each in new)) or is_offering:
                found = {name: self._values.get(name) for name in map(self._name, reused)}
                own = {n: v for n, v in found.items() if v and v.is_large and not v.inherited}
                if own and is_offering:  # or else each fork would do this
                    import_quietly(name for each in reused for name in each.imports)
                    for kept in own.values():
                        kept.watch.prime()
                keys = [key for key, _, _ in own]
                is_wanted = bool(keys) and not all(each.is_partition for each in reused)
                may_fork = is_wanted and not self._has_users_modules()
                forkable = may_fork and forking.can_fork_after_loading()
                if isinstance(ask(Loaded(keys, fresh, forkable)), Hold):
                    self._bequeath(own)
                    return None
        return time.perf_counter() - started

    def lend(self, placed: Placed, given: list[Given]) -> Any:
        """Something that it `has`."""
        kept = self._values[name := self._name(placed)]
        self._lent.add(name)
        kept.is_lent, kept.used_at = True, time.monotonic()
        kept.uses += 1
        if kept.note_use:
            kept.note_use()
        given += kept.generators
        kept.watch.restore_classes()
        if kept.watch.undoing:
            kept.watch.undoing.note_references()
        return kept.value

    def _has_objects(self, placed: Placed) -> bool:
        if placed.on_disk:
            return False
        stored = self.arena.read(placed.offset, placed.size)
        return not is_plain_data(stored) and pickle_bytes(stored) >= LARGE_VALUE

    def _load(self, placed: Placed) -> bool:
        """False if it is not worth keeping."""
        from slackwater.task.live.watch import Watch  # few processes need it

        files = descriptors.open_files()  # to a watch, a descriptor is only a number
        generators: list[Given] = []
        with Noting(generators, placed.key):
            if placed.on_disk:
                value = self.spill_file.load(placed, partial(load_if_costly, placed))
            else:
                if placed.size >= LEAST_LAID_OUT and placed.key not in self._unmapped:
                    self._unmapped.add(placed.key)
                    self.arena.unmap(placed.offset, placed.size)
                stored = self.arena.read(placed.offset, placed.size)
                value = load_if_costly(placed, self.arena.descriptor, stored)
        if value is CHEAP:
            return False
        is_changed = placed.is_changed or placed.key in self._changed
        watch = Watch(value, undoes=is_changed and placed.size <= MOST_UNDONE)
        is_large = placed.size >= LARGE_VALUE
        kept = _Value(value, watch, generators, is_large, placed.is_partition, time.monotonic())
        kept.watch.sees_all &= descriptors.open_files().items() <= files.items()
        kept.could_undo = watch.sees_all and not is_changed and placed.size <= MOST_UNDONE
        if self._has_users_modules():
            from slackwater.task.uploads.uses import note_for_later  # few processes need it

            kept.note_use = note_for_later()
        self._values[self._name(placed)] = kept
        self._are_in_doubt, self._tidy_until = False, 0.0
        return True

    def _make_way(self, inputs: Collection[Placed]) -> None:
        """Drops the values that the task with these inputs, and later ones, seem not to want."""
        if (now := time.monotonic()) < self._tidy_until:
            return
        wanted, oldest = set(map(self._name, inputs)), now - KEEP_SECONDS
        self._tidy_until = now + 1 if wanted.isdisjoint(self._values) else 0.0
        spare = [n for n, kept in self._values.items() if not kept.inherited and n not in wanted]
        spare.sort(key=lambda name: -self._values[name].used_at)
        count = 0
        for name in spare:
            kept = self._values[name]
            count += not kept.is_partition  # the worker limits those
            is_unwanted = count > MOST_KEPT or (kept.is_large and kept.uses < 2)
            if kept.used_at < oldest or (is_unwanted and not kept.is_partition):
                del self._values[name]

    def doubt(self) -> None:
        """User code is about to run. It may reach any value, through a global."""
        if not self._are_in_doubt:
            self._are_in_doubt = True
            for kept in self._values.values():
                kept.in_doubt = True

    def check(self, everything: bool = False) -> None:
        """Of the values that were lent, so that the next task need not wait for it."""
        if everything:
            self._lent.update(self._values)
        while self._lent:
            self._check(self._lent.pop(), may_undo=True)

    def surrender(self, since: float) -> None:
        """Lends out no more what a task was lent, as something that outlives it may refer to it."""
        for name in [
            name for name, kept in self._values.items() if kept.uses and kept.used_at >= since
        ]:
            if (kept := self._values.pop(name)).inherited:
                self._spoilt.append(kept)

    def drop(self) -> None:
        self._values = {name: kept for name, kept in self._values.items() if kept.inherited}
        self._unmapped.clear()
        self._changed.clear()
        gc.collect()

    def _bequeath(self, own: dict[Name, _Value]) -> None:
        """Keeps these for good, as this process becomes a parent."""
        for kept in own.values():
            kept.inherited = True
            kept.watch.make_permanent()
        self._values = {name: kept for name, kept in self._values.items() if kept.inherited}
        gc.freeze()
        native.share_numbers()

    def after_fork(self) -> None:
        self._modules = len(sys.modules)
        self._changed.clear()
        for kept in self._values.values():
            kept.watch.inherit()

    def _name(self, placed: Placed) -> Name:
        return placed.key, placed.checksum, self.code

    def _check(self, name: Name, may_undo: bool = False) -> bool:
        self._are_in_doubt = False
        if (kept := self._values.get(name)) is None or kept.is_intact(may_undo):
            return kept is not None
        del self._values[name]
        self._changed.add(name[0])
        if kept.inherited or kept.watch.outlasts_loads:
            self._spoilt.append(kept)
        return False
