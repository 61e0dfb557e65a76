"""A task process's side of the gate, the preloaded library that makes it wait for memory."""

from __future__ import annotations

import ctypes
import os

from slackwater.config.limits import MIB
from slackwater.system.gate_page import GATE_VARIABLE, Page
from slackwater.system.linux import keep_heap, use_one_heap
from slackwater.task.environment import MODEST_HEAP, prepare_for_programs

LEAST_MAPPED = 256 * MIB  # such a block is better made by idle cores: see prefault.py

_gate = ctypes.PyDLL(None)


class Allowance:
    """Puts this process, and all that it starts, under the limit on a page of the worker's."""

    def __init__(self, path: str) -> None:
        _gate.slackwater_attach.restype = ctypes.c_void_p
        _gate.slackwater_pending.restype = ctypes.c_int64
        # The worker can have only this process's heap trimmed, so children keep little of theirs.
        os.register_at_fork(after_in_child=lambda: keep_heap(*MODEST_HEAP))
        use_one_heap()  # not through the environment, which would slow the programs that it starts
        prepare_for_programs(os.environ)
        self._lent, self._is_tight = 0, False
        self.move_to(path)
        _gate.PyObject_SetArenaAllocator(_gate.slackwater_arenas)

    def move_to(self, path: str) -> None:
        """Makes a fork a task process in its own right."""
        address = _gate.slackwater_attach(path.encode(), 1)
        if not address:
            raise OSError(f"can't share {path} with the worker")
        os.environ[GATE_VARIABLE] = path
        self.page = Page.from_address(address)
        self._keep_heap(is_tight=False)

    def _keep_heap(self, is_tight: bool) -> None:
        """A block in the heap is quicker to reuse, but is copied as it grows, leaving a gap."""
        cap, self._is_tight = self.page.largest, is_tight
        largest_block = min(cap // (48 if is_tight else 12), LEAST_MAPPED)
        keep_heap(largest_block, most_free=cap // 3, step=min(cap // 256, 8 * MIB))

    def untouched(self) -> int:
        """How much is allocated and charged for, but has no pages yet."""
        return int(_gate.slackwater_pending())

    def begin_task(self, need: int = 0) -> None:
        """Waits for the worker's lease. Until `rest`, all is held still whenever that lapses."""
        if (is_tight := not 0 <= need < self.page.largest // 3) != self._is_tight:
            self._keep_heap(is_tight)
        self.page.in_task = 1  # a parent that was still forking has rested since the worker said so
        _gate.slackwater_begin_task()
        if self.page.exposed:  # an earlier task has left many threads
            _gate.slackwater_settle()

    def left_traces(self) -> bool:
        """Whether the task may have left timers, children or closed streams: see traces.c."""
        return bool(_gate.slackwater_left_traces())

    def claim_output(self) -> bool:
        """False if the worker may have taken back the space that it set aside for the result."""
        return bool(_gate.slackwater_begin_storing())

    def lend_worker(self, size: int) -> None:
        """Waits for room that the worker will need for a message. It is kept until this gets 0."""
        if size or self._lent:
            self._lent = size
            _gate.slackwater_lend_worker(ctypes.c_int64(size))

    def rest(self, *, task_has_ended: bool) -> None:
        """Must come before each message that lets the worker lower the limit."""
        _gate.slackwater_rest(task_has_ended)

    def count_paged_in(self) -> None:
        """The estimate from faults misses some, which would add up over idle processes."""
        _gate.slackwater_count_paged_in()
