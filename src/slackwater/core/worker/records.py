"""One task on a worker: its inputs, and what is known of the memory that it will need."""

from __future__ import annotations

from msgspec import Struct

from slackwater.config.limits import ALWAYS_SHARED, CARD_BYTES, INLINE_BYTES, KIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import footprint, whole_pages
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.core.worker.restarts import Reason
from slackwater.core.worker.spilling import LEAST_COMING
from slackwater.core.worker.store import Store
from slackwater.protocol.live import LARGE_VALUE
from slackwater.protocol.slots import Execute, Placed
from slackwater.protocol.tasks import Input, Run

SHARED_IF_HOT = 256 * KIB
ORDER_BYTES, PLACED_BYTES = 512, 64  # at most, when encoded without the bytes that they carry


class Card(Struct, gc=False):
    """What is held for a task while it is on offer."""

    number: int
    size: int  # of its cold inputs and its output
    expected: int  # its growth
    pinned: list[Copy]
    output: Copy | None = None


class Task(Struct, gc=False, eq=False):
    """From its arrival here to its end."""

    run: Run
    stored: list[Input]  # the inputs that come from the store, not with the message
    stepwise: bool  # its inputs don't fit together, so each step asks for its own
    scratch: int  # the memory that it, or a similar task, is known to have needed
    copies_inputs: bool  # it, or a similar task, kept an input after it had ended
    is_crowded: bool  # even modest inputs must be mapped, given one slot's share of memory
    description: int = 0  # the worker's heap that a bulky Run takes
    submitted: float = 0.0  # on this worker's clock
    awaited: list[Input] = []  # inputs on their way into memory
    losses_when_staged: int = -1  # Store.losses, once every input is in memory or on its way
    lost_inputs: bool = False  # inputs that were brought in for it have been pushed out again
    waiting_since: float | None = None  # for memory, with a slot free for it
    overtaken: int = 0  # by urgent tasks
    reasons: tuple[Reason, ...] = ()  # for which it has been started again
    least: int = 0  # the memory that it had asked for when it last had to give way
    longest: float = 0.0  # as in Run, of those that have ended here since it was sent
    restarts: int = 0  # times that the user's code was begun again for want of memory
    from_disk: bool = False  # its inputs don't fit both stored and unpickled
    has_seceded: bool = False  # as far as the scheduler knows
    has_client: bool = False  # in its present run, which may thus have submitted tasks
    abandoned: bool = False  # the scheduler has stopped it
    stopped_at: float = 0.0
    is_deserted: bool = False  # see Recall.deserted
    has_begun: bool = False  # its own code may have run
    reused: list[Input] = []  # large inputs that other tasks may take too
    loaded: frozenset[int] = frozenset()  # the keys of those that a holder has
    cold_bytes: int = 0  # of stored inputs that are not hot
    fits_card: bool = False  # and needs no process of its own, so that it may be offered
    card: Card | None = None
    rank: tuple[int, ...] = ()  # see queueing.py
    had_effect: bool = False  # in its present run, when its process was last heard from
    child_had_effect: bool = False  # see ChildActed
    is_known_to_act: bool = False  # see `protocol.tasks.Acted`

    def __post_init__(self) -> None:
        """Fills in `cold_bytes`, `reused` and `fits_card`."""
        run = self.run
        size = ORDER_BYTES + len(run.payload) + len(run.progress)
        is_plain = not (run.sets_up or run.bulk or run.outline or self.stepwise)
        if run.gpus or run.slots > 1:
            is_plain = False
        for each in run.inputs:
            if each.data is not None:
                size += PLACED_BYTES + len(each.data)
                continue
            size += PLACED_BYTES + (each.size if each.size <= INLINE_BYTES else 0)
            if each.stays:
                is_plain = False
            if not each.hot:
                self.cold_bytes += each.size
            if (each.hot or each.single) and each.size >= LARGE_VALUE and not run.sets_up:
                self.reused.append(each)
        if run.logs:
            size += sum(PLACED_BYTES + 4 * len(name) for name in run.logs)
        self.fits_card = is_plain and size <= CARD_BYTES

    @property
    def ousted(self) -> int:
        """Times that it had to give way to other tasks."""
        return self.reasons.count(Reason.OUSTED)

    @property
    def surprise(self) -> int:
        """How much more than is expected of it a similar task has needed."""
        return max(self.run.most_scratch - self.scratch, 0)

    @property
    def must_go_on(self) -> bool:
        """Whether starting it again would repeat an effect, which only a fault may lead to."""
        had_effect = self.had_effect or self.child_had_effect
        return had_effect and not (self.run.may_start_again or self.run.sets_up)

    @property
    def is_tied(self) -> bool:
        """Whether, once it has begun, it can finish only in its present process."""
        return self.run.once or self.must_go_on

    @property
    def is_untried(self) -> bool:
        """Whether it could come to `must_go_on`, with no similar task to tell what it needs."""
        return not (self.run.size_hint or self.run.may_start_again or self.run.sets_up)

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
        size = self.run.bulk + self.run.size_hint
        for each in () if self.stepwise else self.stored:
            if not self.shares(each):
                size += each.size
        return max(size, self.scratch)

    def output_size(self, most: int) -> int:
        """The space to set aside for its result, which saves asking for it later."""
        hint = self.run.size_hint
        return whole_pages(hint) if INLINE_BYTES < hint <= most else 0

    def order(self, inputs: list[Placed] | None, output: Copy | None, suit: int = 0) -> Execute:
        run = self.run
        offset, size = (0, 0) if output is None else (output.offset, output.size)
        order = Execute(run.key, run.payload, inputs, 0, offset, size, None, suit)
        order.logs, order.repeatable, order.fence = run.logs, run.repeatable, run.fence
        order.repeats, order.progress, order.submitted = run.repeats, run.progress, self.submitted
        order.group, order.rings = run.group, run.urgent or run.depth > 0
        order.host, order.lists_reads = run.host, run.lists_reads
        if run.devices or run.slots > 1:
            order.equipment = run.slots, run.devices
        is_known = run.size_hint and not self.reasons
        order.need = run.most_scratch + run.size_hint + self.cold_bytes if is_known else -1
        return order

    def stage(self, store: Store, inputs: list[Input], keep_free: int = 0) -> int | None:
        """Starts reading or fetching the absent inputs, all of them or none.

        Returns the bytes that are lacking for that (0 once they are on their way), or None if the
        store has another generation of one of them.
        """
        awaited, absent, size = [], [], 0
        for each in inputs:
            if (copy := store.copies.get(each.key)) is not None:
                if copy.checksum != each.checksum:
                    return None
                if copy.ready:
                    continue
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

    def lacks_input(self, store: Store) -> bool:
        """Whether a large one is neither in memory nor on its way."""
        copies = (store.copies.get(e.key) for e in self.resident_inputs if e.size >= LEAST_COMING)
        return any(copy is None or copy.offset < 0 for copy in copies)

    def has_inputs(self, store: Store) -> bool:
        """Whether those that were last staged are all in memory."""
        awaited = self.awaited
        while awaited and store.copies[awaited[-1].key].ready:
            awaited.pop()
        return not awaited
