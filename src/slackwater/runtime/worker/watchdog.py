"""Measures what a node holds that its ledger has not handed out."""

from __future__ import annotations

import gc
import os
import time
from pathlib import Path

from slackwater.config.limits import MIB
from slackwater.runtime.measures import ancestors, anonymous_memory, process_tree
from slackwater.runtime.worker.guard import the_guard
from slackwater.system import cgroups
from slackwater.system.linux import trim_heap, use_one_heap

TRIM_BYTES = 4 * MIB  # of unexplained growth, after which the worker gives free heap back
FILL_A_TICK = 8 * MIB  # by one thread, in ordinary pages
TRIM_SECONDS = 1.0
RETRIM_SECONDS = 5.0
GUARD_BYTES = 3 * MIB // 2  # the guard's process, which measures 1.3 MiB
MEMBERSHIP_SECONDS = 5.0  # between looks at who else is in the worker's cgroup


class Watchdog:
    def __init__(self, cap: int, proc: Path = cgroups.PROC, slots: int = 1) -> None:
        use_one_heap()
        # For what is seen only at the next look or tick, which all running tasks may fill at once.
        others = min(slots, cgroups.usable_cores()) - 1
        self.slack = max(FILL_A_TICK, cap // 64) + min(others * FILL_A_TICK, cap // 64)
        self._least = self._trimmed = anonymous_memory(os.getpid())
        self._next_trim = self._next_membership = 0.0
        self._proc, self._cgroup = proc, cgroups.memory_folder(proc)
        self._companions: list[int] | None = None  # None unless the cgroup is this node's alone
        self._unexplained = (0, 0)  # at the last two looks

    @property
    def has_own_cgroup(self) -> bool:
        return self._companions is not None

    def overhead(self, heap: int) -> int:
        """The worker process beyond `heap`, its guard, what nothing explains, and slack."""
        the_guard().revive()
        held = anonymous_memory(os.getpid()) - heap
        self._trimmed = max(min(self._trimmed, held), self._least)
        # What the last trim could not free is in use, so it is tried again only seldom.
        due = self._next_trim + (held < self._trimmed + TRIM_BYTES) * RETRIM_SECONDS
        if held > self._least + TRIM_BYTES and time.monotonic() > due:
            gc.collect()  # it also empties Python's free lists, which pin whole arenas
            trim_heap()
            self._next_trim = time.monotonic() + TRIM_SECONDS
            held = self._trimmed = anonymous_memory(os.getpid()) - heap
        # The counters are not read at one instant, so only what two looks agree on is believed.
        return max(held, self._least) + GUARD_BYTES + min(self._unexplained) + self.slack

    def compare_with_cgroup(self, tasks_and_arena: int) -> None:
        """Finds memory that is charged to the node and is no process's, such as /dev/shm's."""
        if self._cgroup is None:
            return
        if time.monotonic() > self._next_membership:
            self._next_membership = time.monotonic() + MEMBERSHIP_SECONDS
            self._companions = _companions(self._cgroup, self._proc)
        unexplained = 0
        if self._companions is not None:
            known = tasks_and_arena + sum(map(anonymous_memory, [os.getpid(), *self._companions]))
            unexplained = max(cgroups.unreclaimable(self._cgroup) - known - GUARD_BYTES, 0)
        self._unexplained = (self._unexplained[1], unexplained)


def _companions(cgroup: Path, proc: Path) -> list[int] | None:
    """The cgroup's processes that started this one, or None if any other is not its descendant."""
    members, above = cgroups.members(cgroup, proc), set(ancestors(os.getpid()))
    if members is None or not members <= above.union(process_tree(os.getpid())):
        return None
    return sorted(members & above)
