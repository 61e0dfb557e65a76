"""A task process that follows `protocol.slots`, and really reads and writes the fake arena."""

from __future__ import annotations

from collections.abc import Generator, Iterable
from typing import TYPE_CHECKING, Any

from simulator.board import UNSEEN_SECONDS
from simulator.clock import Violation
from simulator.outside import Attempt, Overreached
from simulator.space import Content
from simulator.work import Task, checksum_of, tiny_bytes
from slackwater.config.limits import HOLD_SECONDS, MIB
from slackwater.core.worker.events import SlotDied
from slackwater.protocol import slots as link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.changes import addition
from slackwater.protocol.libraries import Import
from slackwater.protocol.live import Loaded
from slackwater.protocol.memory import Allow, Holding, NeedMemory, Recount, Stage, ToGate

if TYPE_CHECKING:
    from simulator.worker import Worker

FRESH_BYTES = 12 * MIB
FORK_BYTES = 3 * MIB
START_SECONDS = 0.05
END_SECONDS = 0.01
MESSAGE_SECONDS = 0.00005
MEMORY_RATE = 5e9
GROWTH_STEP = 8 * MIB
SPARE_BYTES = MIB
WORTH_FREEING = 16 * MIB

# Yields seconds to wait, or a message whose answer it is then sent.
READ_SECONDS = 0.3

Step = float | link.FromSlot | link.Outcome | NeedMemory
Steps = Generator[Step, Any, None]


class _Exit(Exception):
    def __init__(self, code: int) -> None:
        self.code = code


class Slot:
    def __init__(self, worker: Worker, index: int, is_fork: bool) -> None:
        self.task: Task | None = None
        self.resident = 0
        self._worker = worker
        self._index = index
        self._kept = FORK_BYTES if is_fork else FRESH_BYTES  # imports and leaks
        self._peak = self._suit = self._most_held = 0
        self._is_waiting = False  # for memory
        self._ended = self._is_away = False
        self._attempt: Attempt | None = None
        self._held: list[link.ToSlot | ToGate | None] = []  # until the lease is renewed
        self._steps = self._serve()
        worker.after(START_SECONDS, self.resume, None)

    def resume(self, answer: link.ToSlot | ToGate | None) -> None:
        if self._ended:
            return
        if isinstance(answer, Recount):
            self._report_holding()
            return
        if isinstance(answer, link.Forget) or (isinstance(answer, Allow) and not self._is_waiting):
            return
        if (self.task or isinstance(answer, link.Execute)) and not self._may_run():
            if self.task is not None:
                self._worker.world.held(self.task)
            self._held.append(answer)
            return
        self._is_waiting = False
        try:
            event = self._steps.send(answer)
        except _Exit as end:
            self.die(end.code)
            return
        except Overreached:
            assert self.task is not None
            self.task.has_overreached = True
            self.die(-9, overreached=True)
            return
        if isinstance(event, float):
            self._worker.after(event, self.resume, None)
            return
        self._is_waiting = isinstance(event, NeedMemory)
        if not isinstance(event, NeedMemory):
            self._report_holding()
        self._worker.slot_said(self._index, event)

    def go_on(self) -> None:
        while self._held:
            self._worker.after(MESSAGE_SECONDS, self.resume, self._held.pop(0))

    @property
    def is_seen_to_have_acted(self) -> bool:
        attempt, task = self._attempt, self.task
        if attempt is None or task is None:
            return False
        return task.habits.marked or bool(task.deed and task.deed.is_seen and attempt.has_acted)

    def cull(self) -> None:
        if self._attempt is None or not self._attempt.has_open_file:
            self.die(-9)

    def _may_run(self) -> bool:
        worker, task = self._worker, self.task
        if worker.clock.now >= worker.lease:
            return False
        if task is not None and task.last_began not in (None, self):
            raise Violation(f"{task} went on at {worker.name}, after it had started elsewhere")
        return True

    def end_if_overheld(self) -> None:
        if self.task is not None and self._worker.clock.now > self._worker.lease + HOLD_SECONDS:
            self.die(-9, overheld=True)

    def die(self, code: int, overheld: bool = False, overreached: bool = False) -> None:
        if not self._ended:
            self._ended, self.resident = True, 0
            died = SlotDied(self._index, code, overheld=overheld, overreached=overreached)
            self._worker.report(died)

    def kill(self) -> None:
        """It holds its memory for a moment longer."""
        self._worker.board.check_still(self._index, 0 if self._ended else self._suit)
        self._ended = True
        self._worker.after(END_SECONDS, self._worker.slot_ended, self._index)

    @property
    def _allowance(self) -> int:
        """The real driver writes it to the gate's page at once, so it needs no message here."""
        return self._worker.machine.slots.at(self._index).allowance

    def _report_holding(self) -> None:
        size = min(self.resident + SPARE_BYTES, self._allowance)
        self._worker.slot_said(self._index, Holding(size, self._peak))
        if self._is_waiting:
            self._worker.after(MESSAGE_SECONDS, self.resume, Allow(size))

    def _serve(self) -> Steps:
        self._hold(self._kept)
        order = yield link.Idle()
        while True:
            if isinstance(order, link.Shrink | Import):
                self._hold(self._kept)
                order = yield link.Idle()
            elif isinstance(order, link.Execute):
                self.task, self._peak = self._worker.world.work.tasks[order.key], 0
                self._suit, self._most_held = order.suit, order.most_held or self._most_held
                self.task.last_began, self.task.worker = self, self._worker.name
                outcome = yield from self._execute(self.task, order)
                self.task = self._attempt = None
                order = yield from self._go_on(outcome)
            else:
                raise Violation(f"an idle task process of {self._worker.name} was sent {order}")

    def _go_on(self, outcome: link.Outcome) -> Generator[Step, Any, Any]:
        """Returns its next order."""
        worker = self._worker
        card = worker.board.first(self._suit) if self.resident <= self._most_held else 0
        if not card or isinstance(outcome, link.Raised) or outcome.tainted:
            self._suit = 0
            return (yield outcome)
        figures = outcome, self.resident, self._peak, 0, 0.0
        order = worker.board.take(link.WentOn(self._index, card, figures))
        worker.after(UNSEEN_SECONDS, worker.board.reveal)
        return order

    def _execute(self, task: Task, order: link.Execute) -> Generator[Step, Any, link.Outcome]:
        habits, world = task.habits, self._worker.world
        options, settings = task.options, self._worker.settings
        tied = options.workers if options and not options.allow_other_workers else []
        if tied and {settings.name, settings.host, self._worker.address}.isdisjoint(tied):
            raise Violation(f"{task} is tied to {tied}, and ran on {settings.name}")
        if any(each.offer for each in order.inputs or ()):
            yield from self._ask(Loaded(costly=[], fresh=False, forkable=False))
        task.runs, task.was_fenced = task.runs + 1, bool(order.fence)
        world.began(task)
        seconds = task.seconds * max(self._worker.slowdowns)
        run, read, tainted = task.runs, [0] * len(task.deps), False
        draw = run * habits.unstable
        attempt = self._attempt = Attempt(task, world.clock, read, seconds, draw, order.fence)
        for step in range(habits.steps):
            positions, carried = task.positions(step), task.size if step else 0
            if order.inputs is not None:
                placed = [order.inputs[position] for position in positions]
            elif positions:
                need = link.NeedInputs(list(positions))
                placed = (yield from self._ask(need)).inputs
            else:
                placed = []
            yield from self._load([each for each in placed if each.on_disk])
            self._verify(placed)
            shared = [each for each in placed if each.shared]
            tainted |= habits.taints and bool(shared)
            copied = sum(each.size for each in placed if habits.writes_inputs or not each.shared)
            stage = Stage.RUNNING if step or shared else Stage.LOADING
            yield from self._grow(self._kept + carried + copied, stage)
            later = (task.positions(each) for each in range(step + 1, habits.steps))
            if copied >= WORTH_FREEING and not shared and not any(later):
                self._worker.slot_said(self._index, link.InputsCopied())
                placed, inputs = [], placed
            else:
                inputs = placed
            needed = self._kept + copied + habits.scratch + habits.leak + task.size
            yield from self._grow(needed, Stage.RUNNING)
            if habits.greedy:
                self._hold(self._allowance)
            for position, each in zip(positions, inputs, strict=True):
                read[position] = each.checksum
            if habits.reads:
                yield from self._read()
            if task.deed is None or run <= habits.raises:
                yield seconds / habits.steps
            else:
                yield from task.deed.do(attempt)
            self._verify(placed)
            self._hold(self._kept + task.size + habits.leak)
        if run <= habits.crashes:
            task.excuse(Cause.CRASHED)
            raise _Exit(1)
        self._kept += habits.leak
        if run <= habits.raises:
            world.raised(task)
            return link.Raised(Failure(Cause.RAISED, "ValueError"), tainted)
        checksum = world.work.compute(task, read, attempt.draw)
        task.returned(attempt.draw)
        if (data := tiny_bytes(task, checksum)) is None:
            yield from self._store(task, order, checksum)
        self._hold(self._kept + min(task.size, 4 * MIB))
        is_marked = habits.marked or bool(task.deed and task.deed.is_seen and attempt.has_acted)
        writes = is_marked or bool(options and options.writes)
        if writes and task.has_differed and not task.is_repeatable:
            world.rewrites.note(task)
        result = link.Result(task.size, checksum, seconds, data, tainted, had_effect=is_marked)
        result.left_files = is_marked and task.deed is not None and task.deed.leaves_files
        result.sent = is_marked and task.deed is not None and task.deed.sends
        result.stays = result.keeps = habits.stays
        result.wrote = addition() * habits.commands
        return result

    def _read(self) -> Steps:
        worker, self._is_away = self._worker, True
        worker.slot_said(self._index, link.Away())
        yield READ_SECONDS
        yield from self._ask(link.Back())
        self._is_away = False
        running = [e for e in worker.slots.values() if e.task and not (e._is_away or e._ended)]
        if len(running) > worker.settings.slots:
            raise Violation(f"{worker.name} runs more tasks than it has slots")

    def _grow(self, size: int, stage: Stage) -> Steps:
        """Half of all tasks ask for it at once. The rest find out as they go."""
        assert self.task is not None
        while size > self._allowance:
            if self.task.key % 2:
                yield NeedMemory(size, size, stage)
            else:
                self._hold(self._allowance)
                step = min(self._allowance + GROWTH_STEP, size)
                yield NeedMemory(step, step, stage)
        self._hold(size)
        self._peak = max(self._peak, size)

    def _store(self, task: Task, order: link.Execute, checksum: int) -> Steps:
        worker, offset, to_disk = self._worker, order.output_offset, False
        if task.size > order.output_size or worker.machine.slots.at(self._index).denied:
            granted = yield from self._ask(link.NeedOutput(task.size))
            offset, to_disk = granted.offset, granted.to_disk
        if to_disk and worker.disk_full:
            raise _Exit(link.DISK_FAILED_EXIT)
        space = worker.spill_file if to_disk else worker.arena
        content = space.write(offset, Content(task.key, 0, task.size))
        worker.watch.check_memory()
        yield worker.host.disk.carry(task.size) if to_disk else task.size / MEMORY_RATE
        worker.complete(space, offset, content, checksum)

    def _ask(self, need: link.FromSlot) -> Generator[Step, Any, link.Granted]:
        granted = yield need
        if not isinstance(granted, link.Granted):
            raise Violation(f"a task process of {self._worker.name} got {granted} for {need}")
        return granted

    def _load(self, inputs: Iterable[link.Placed]) -> Steps:
        """Copies inputs from the spill file, and leaves any damage for the worker to find."""
        space = self._worker.spill_file
        for each in inputs:
            if each.data is None:
                yield self._worker.host.disk.carry(each.size)
                found = space.holds(each.offset, each.key, each.checksum)
                if not found or space.contents[each.offset].rotten:
                    raise _Exit(1)

    def _verify(self, inputs: Iterable[link.Placed]) -> None:
        for each in inputs:
            if each.data is not None:
                intact = checksum_of(each.data) == each.checksum
            else:
                intact = each.on_disk or self._worker.arena.holds(
                    each.offset, each.key, each.checksum
                )
            if not intact:
                raise Violation(f"promise 2: {self.task} read other bytes than those of {each}")

    def _hold(self, size: int) -> None:
        self.resident = size
        self._worker.watch.check_memory()
