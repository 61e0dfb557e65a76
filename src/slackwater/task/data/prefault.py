"""Has idle cores make the pages of a very large array while a task fills it.

A first touch costs 0.05 s a GiB at best, and fifty times that on a virtual machine whose host
has taken the memory back. The task would pay all of it on one core.
"""

from __future__ import annotations

import _thread
import contextlib
import mmap
import time
from _queue import SimpleQueue  # `queue` would add a native module to every task process
from collections.abc import Callable, Iterator
from functools import partial

from slackwater.config.limits import MIB
from slackwater.system import pages
from slackwater.system.cgroups import usable_cores
from slackwater.task.process.allowance import LEAST_MAPPED, Allowance
from slackwater.task.process.own_threads import start_ahead

FILLED_BYTES = 16 * MIB  # written from its start without a gap, which shows that it isn't sparse
PIECE_BYTES = 8 * MIB
MOST_THREADS = 7
LOOK_SECONDS = 0.03
_ANONYMOUS = b" rw-p 00000000 00:00 0 \n"


class Prefaulter:
    """Touches only memory that is already charged to the task, and changes none of it."""

    def __init__(self, allowance: Allowance) -> None:
        self.in_task = False
        self._allowance = allowance
        self._threads = min(usable_cores() - 1, MOST_THREADS)
        self._started = False

    def begin_task(self) -> None:
        """A process that never has room for such a block never gets the thread."""
        self.in_task = True
        if not self._started and self._threads and self._allowance.page.limit > 2 * LEAST_MAPPED:
            with contextlib.suppress(RuntimeError):  # there is no room for a thread
                start_ahead(self._keep_looking)
                self._started = True

    def _keep_looking(self) -> None:
        untouched = 0
        while True:
            time.sleep(LOOK_SECONDS)
            before, untouched = untouched, self._allowance.untouched()
            if self.in_task and untouched != before:
                with contextlib.suppress(OSError):
                    self.look()

    def look(self) -> None:
        """Returns once the block that is being filled, if there is one, has its pages."""
        untouched = self._allowance.untouched()
        if untouched < LEAST_MAPPED // 2:
            return
        for start, end in _large_blocks():
            if pages.is_present(start, FILLED_BYTES):
                # From the far end, or these threads and the task would race for the same pages.
                pieces = range(end - end % PIECE_BYTES - PIECE_BYTES, start, -PIECE_BYTES)
                absent = [at for at in pieces if not pages.is_present(at, mmap.PAGESIZE)]
                if absent and len(absent) * PIECE_BYTES <= untouched + PIECE_BYTES:
                    with in_threads(partial(self._populate, iter(absent)), self._threads - 1):
                        return

    def _populate(self, pieces: Iterator[int]) -> None:
        for at in pieces:
            if not (self.in_task and self._allowance.untouched()):
                return
            pages.populate(at, PIECE_BYTES)


@contextlib.contextmanager
def in_threads(work: Callable[[], None], most: int) -> Iterator[None]:
    """Has up to `most` threads work during the block. Then works too, and waits for them."""
    ended: SimpleQueue[None] = SimpleQueue()

    def helper() -> None:
        try:
            work()
        finally:
            ended.put(None)

    helpers = sum(_start(helper) for _ in range(most))
    yield
    work()
    for _ in range(helpers):
        ended.get()


def _start(function: Callable[[], None]) -> bool:
    """Out of `threading`'s sight, so that user code finds only its own threads there."""
    try:
        _thread.start_new_thread(function, ())
    except RuntimeError:
        return False
    return True


def _large_blocks() -> list[tuple[int, int]]:
    """Of private, anonymous memory."""
    with open("/proc/self/maps", "rb") as maps:
        spans = [line.split(None, 1)[0] for line in maps if line.endswith(_ANONYMOUS)]
    bounds = ((int(start, 16), int(end, 16)) for start, end in (s.split(b"-") for s in spans))
    return [(start, end) for start, end in bounds if end - start >= LEAST_MAPPED]
