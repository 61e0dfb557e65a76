"""What a worker knows of one task process's memory."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.worker.ledger import Ledger
from slackwater.protocol.memory import Detour, Holding, NeedMemory, Paged, Window

REUSED_SECONDS = 2.0  # after a task has filled its process's heap, for which another is likely to


@dataclass(slots=True)
class Pager:
    """Of a process whose memory is paged: see paging.py."""

    window: Window
    began: float
    latest: Paged = field(default_factory=Paged)
    most_on_disk: int = 0
    most_streams: int = 0
    judged: Paged = field(default_factory=Paged)  # `latest`, as its present trial began
    judged_at: float = field(init=False)
    useful: Paged = field(default_factory=Paged)  # `latest`, when it last used what it had read
    useful_at: float = field(init=False)
    trusted: float = 0.0  # until when it has large faults, however little it computes
    thrashed: float = 0.0  # seconds, in its latest trials
    disk_seconds: float = 0.0  # that a disk which nothing else used would have taken for it

    def __post_init__(self) -> None:
        self.judged_at = self.useful_at = self.began

    def cost(self, now: float) -> Detour | None:
        """The time is all in which it has not been computing."""
        latest = self.latest
        seconds = max(now - self.began - latest.worked, 0.0)
        return Detour(latest.written, seconds) if latest.written else None

    @property
    def size(self) -> int:
        """Of its memory, at the least."""
        return max(self.most_on_disk, self.window.size)


@dataclass(slots=True, eq=False, kw_only=True)
class Account:
    """Every size covers the process and all its children."""

    ledger: Ledger
    allowance: int = 0  # its part of the ledger, which only `grow` and `charge` change
    held: int = 0  # when it last said so, or asked
    free_heap: int = 0  # and on top of that, freed heap that it can reuse or give back
    base: int = 0  # what it held before its latest task
    left_behind: int = 0  # the part of that which earlier tasks had left
    peak: int = 0  # the most that it has held since
    expected: int = 0  # what it is likely to hold at the peak of its running task
    exposed: int = 0  # what that task's threads could fill unseen, beyond the allowance
    grew_at: float = float("-inf")  # when that task last passed both `peak` and `expected`
    grew_from: int = 0  # its `peak` until then
    rose_at: float = float("-inf")  # when it was last granted more than its `peak`
    filled_at: float = float("-inf")  # when a task last needed most of what it has, with free heap
    caches: tuple[int, int] = 0, 0  # the two largest gains that tasks have left in it
    leak: int = 0  # and the sum of all others
    request: NeedMemory | None = None  # it is waiting for this
    waiting_since: float | None = None  # for memory, inputs or room for a result
    stuck_since: float | None = None  # as the first in line, for tasks to end, with no grant
    in_vain_since: float = float("-inf")  # the start of its last wait that ran out
    aside_until: float = float("-inf")  # with no task, it holds up no other until then
    denied: bool = False  # it has been told that there is no more
    pager: Pager | None = None
    borrowed_disk: int = 0  # for its running task's own files
    recounting: bool = False  # a Recount is on its way
    counted_at: float = float("-inf")  # unless it has been granted more since

    @property
    def leans_on_disk(self) -> bool:
        """Its task uses the disk in calls that the worker can't time."""
        return bool(self.pager or self.borrowed_disk)

    def reused_heap(self, now: float) -> int:
        """Its free heap, if its next tasks are likely to fill that again."""
        return self.free_heap if now < self.filled_at + REUSED_SECONDS else 0

    def grow(self, size: int) -> bool:
        """False, with nothing changed, if that much more does not fit."""
        if fits := self.ledger.reserve(allowances=size):
            self.allowance += size
        return fits

    def charge(self, total: int) -> None:
        """Sets the allowance to what is in use already."""
        self.ledger.charge(allowances=total - self.allowance)
        self.allowance = total

    def note(self, holding: Holding, now: float) -> None:
        self.charge(holding.size)
        self.held, self.free_heap = holding.size - holding.free_heap, holding.free_heap
        self.peak = max(self.peak, holding.peak)
        self.recounting, self.counted_at = False, now
        if 2 * holding.peak > holding.size:
            self.filled_at = now
        self.request = None  # whoever still waits will ask again

    def note_gain(self) -> None:
        """Since `base`. Imports and a cached model are gained once, but a leak again and again."""
        gain, (first, second) = self.held - self.base, self.caches
        if gain > second:
            self.caches = max(first, gain), min(first, gain)
        self.leak = max(self.leak + min(gain, second), 0)
        self.base = self.held

    def note_growth(self, need: NeedMemory, now: float) -> None:
        self.held = max(need.wanted - need.free_heap, 0)
        self.free_heap, self.request = need.free_heap, None
        if self.held > self.free_heap:
            self.filled_at = now
        if self.held > self.peak:
            self.rose_at = now
        if self.held > max(self.peak, self.expected):
            self.peak, self.grew_from, self.grew_at = self.held, self.peak, now
