"""One task on a worker: its inputs, and what is known of the memory that it will need."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.config.limits import ALWAYS_SHARED, KIB, PAGE
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.core.worker.restarts import Reason
from slackwater.core.worker.store import Store
from slackwater.protocol.live import LARGE_VALUE
from slackwater.protocol.tasks import Input, Run

SHARED_IF_HOT = 256 * KIB


@dataclass(slots=True, eq=False)
class Task:
    """From its arrival here to its end."""

    run: Run
    stored: list[Input]  # the inputs that come from the store, not with the message
    stepwise: bool  # its inputs don't fit together, so each step asks for its own
    scratch: int  # the memory that it, or a similar task, is known to have needed
    copies_inputs: bool  # it, or a similar task, kept an input after it had ended
    is_crowded: bool  # even modest inputs must be mapped, given one slot's share of memory
    description: int = 0  # the worker's heap that a bulky Run takes
    awaited: list[Input] = field(default_factory=list)  # inputs on their way into memory
    losses_when_staged: int = -1  # Store.losses, once every input is in memory or on its way
    lost_inputs: bool = False  # inputs that were brought in for it have been pushed out again
    waiting_since: float | None = None  # for memory, with a slot free for it
    overtaken: int = 0  # by urgent tasks
    reasons: tuple[Reason, ...] = ()  # for which it has been started again
    least: int = 0  # the memory that it had asked for when it last had to give way
    restarts: int = 0  # times that the user's code was begun again for want of memory
    from_disk: bool = False  # its inputs don't fit both stored and unpickled
    has_seceded: bool = False  # as far as the scheduler knows
    abandoned: bool = False  # the scheduler has stopped it
    stopped_at: float = 0.0
    is_deserted: bool = False  # see Recall.deserted
    has_begun: bool = False  # its own code may have run
    reused: list[Input] = field(init=False)  # large inputs that other tasks may take too
    loaded: frozenset[int] = frozenset()  # the keys of those that a holder has

    def __post_init__(self) -> None:
        stored = () if self.run.sets_up else self.stored
        self.reused = [e for e in stored if (e.hot or e.single) and e.size >= LARGE_VALUE]

    @property
    def ousted(self) -> int:
        """Times that it had to give way to other tasks."""
        return self.reasons.count(Reason.OUSTED)

    @property
    def surprise(self) -> int:
        """How much more than is expected of it a similar task has needed."""
        return max(self.run.most_scratch - self.scratch, 0)

    def may_restart(self, reason: Reason) -> bool:
        return self.reasons.count(reason) < reason.limit

    @property
    def resident_inputs(self) -> list[Input]:
        """Those that must all be in memory while it runs."""
        if self.stepwise or self.from_disk:
            return []
        return [e for e in self.stored if e.key not in self.loaded] if self.loaded else self.stored

    def shares(self, wanted: Input) -> bool:
        """Whether an input is mapped from the arena, and not copied."""
        if self.copies_inputs or self.from_disk:
            return False
        return wanted.size >= (SHARED_IF_HOT if wanted.hot or self.is_crowded else ALWAYS_SHARED)

    def expected_growth(self) -> int:
        """The memory that it is likely to need, on top of what its process holds."""
        inputs = [] if self.stepwise else self.stored
        copied = sum(each.size for each in inputs if not self.shares(each))
        return max(copied + self.run.bulk + self.run.size_hint, self.scratch)

    def stage(self, store: Store, inputs: list[Input], keep_free: int = 0) -> int | None:
        """Starts reading or fetching the absent inputs, all of them or none.

        Returns the bytes that are lacking for that (0 once they are on their way), or None if the
        store has another generation of one of them.
        """
        absent, awaited, size = [], [], 0
        for each in inputs:
            copy = store.copies.get(each.key)
            if copy is not None and copy.checksum != each.checksum:
                return None
            if copy is None or not copy.ready:
                awaited.append(each)
                if copy is None or copy.offset < 0:
                    absent.append(each)
                    size += footprint(each.size) + COPY_BOOKKEEPING
        if absent:
            self.lost_inputs |= self.losses_when_staged >= 0
            if (short := size + PAGE + keep_free - store.ledger.available) > 0:
                return short
            for each in absent:
                store.bring(each.key, each.size, each.checksum, each.hot)
        self.awaited, self.losses_when_staged = awaited, store.losses
        return 0

    def has_inputs(self, store: Store) -> bool:
        """Whether those that were last staged are all in memory."""
        awaited, copies = self.awaited, store.copies
        while awaited and copies[awaited[-1].key].ready:
            awaited.pop()
        return not awaited
