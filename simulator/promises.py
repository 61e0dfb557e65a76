"""Checks the promises after every step, against the bytes that really exist.

The checks form a chain. A worker must really have each copy that it has announced, until it is
told to free it. The scheduler's record must equal what it has heard announced. And it may strike
a needed copy only while another really exists. Each looks only at the keys that a step touched.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING

from simulator.clock import Violation
from simulator.work import checksum_of
from slackwater.core.scheduler.base import chores as slices
from slackwater.core.scheduler.tasks.descent import DISPUTED
from slackwater.core.state import records
from slackwater.core.state.cluster import Cluster
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.protocol import workers as link
from slackwater.protocol.exchanges import Assemble, Directory, Holders
from slackwater.protocol.tasks import Done

if TYPE_CHECKING:
    from simulator.worker import Worker

SPARE_SLICES = 2  # one that is cut short, and one that waits for a fresh turn


class WorkerWatch:
    def __init__(self, worker: Worker, process_bytes: int) -> None:
        self.disturbed: set[int] = set()
        self.peak = 0
        self.on_record: dict[int, int] = {}  # copies that a scheduler has heard of, and not freed
        self._worker = worker
        self._process_bytes = process_bytes
        self._announced: dict[int, tuple[int, int]] = {}  # copy number and checksum
        self._tiny: dict[int, int] = {}
        self._tiny_bytes = 0
        self._scheduler = 0  # its instance
        # By key and checksum: the earlier scheduler that recorded a copy, if this one's folder may
        # lack its work. Such a copy outlasts a Free, and is offered again in the next inventory.
        self.recorders: dict[tuple[int, int], int] = {}
        self._unclaimed: dict[
            tuple[int, int], int
        ] = {}  # those that have been freed since the last
        self._located: dict[int, int] = {}  # the checksum last asked for
        self._directories: dict[int, Holders] = {}
        self._unwelcome: list[link.Run | link.Acquire] = []

    def has(self, key: int, number: int) -> bool:
        """Whether the worker has announced this copy, and its bytes are where it thinks."""
        worker = self._worker
        announced, checksum = self._announced.get(key, (0, 0))
        copy = worker.machine.store.copies.get(key)
        if copy is None or announced != number:
            return False
        if copy.data is not None:
            return checksum_of(copy.data) == checksum
        if copy.ready:
            return worker.arena.holds(copy.offset, key, checksum)
        space, offset = worker.spilled_at(copy)
        return space.holds(offset, key, checksum)

    def has_original(self, key: int, checksum: int) -> bool:
        """Whether a scheduler has reason to expect this copy, and would find it whole."""
        number, worker = self.on_record.get(key, 0), self._worker
        if self._announced.get(key) != (number, checksum) or not self.has(key, number):
            return False
        copy = worker.machine.store.copies[key]
        space, offset = worker.spilled_at(copy)
        return offset < 0 or not space.contents[offset].rotten

    def hears(self, message: link.ToWorker) -> None:
        machine = self._worker.machine
        if isinstance(message, link.Free):
            for key, number in message.copies:
                announced, checksum = self._announced.get(key, (0, 0))
                if announced == number and (recorder := self.recorders.pop((key, checksum), 0)):
                    self._unclaimed[key, checksum] = recorder
                self._withdraw(key, number)
        elif isinstance(message, link.WorkerWelcome):
            copies = [(key, checksum) for key, (_, checksum) in self._announced.items()]
            earlier = {each: self.recorders.get(each, self._scheduler) for each in copies}
            self.recorders = {each: by for each, by in earlier.items() if by in message.strangers}
            self._scheduler = message.instance
        elif isinstance(message, link.DeleteUnclaimed):
            self.recorders, self._unclaimed = {}, {}
        elif isinstance(message, Directory):
            former = self._directories.get(message.exchange, [])
            self._directories[message.exchange] = message.after(former)
        elif isinstance(message, Assemble):
            holders = self._directories[message.exchange]
            blocks = dict(block for _, held in holders for block in held)
            checksum = self._located[message.key]
            self._worker.world.work.gather(message.key, checksum, message.exchange, blocks)
        elif machine.health.paused and isinstance(message, link.Run | link.Acquire):
            known = machine.assigned if isinstance(message, link.Run) else machine.store.copies
            if message.key not in known:
                self._unwelcome.append(message)

    def said(self, messages: list[link.FromWorker]) -> None:
        name, announced = self._worker.name, self._announced
        for message in messages:
            match message:
                case link.Done() | link.Fetched():
                    announced[message.key] = message.copy, message.checksum
                    if recorder := self._unclaimed.pop((message.key, message.checksum), 0):
                        self.recorders[message.key, message.checksum] = recorder
                    self.disturbed.add(message.key)
                    if isinstance(message, link.Done):
                        self._worker.world.finished(message.key)
                case link.Locate():
                    self._located[message.key] = message.checksum
                case link.Damaged():
                    self._withdraw(message.key, message.copy)
                case link.Register():
                    listed = {each.key: (each.copy, each.checksum) for each in message.inventory}
                    kept = {k for k, (_, its) in listed.items() if (k, its) in self._unclaimed}
                    if wrong := sorted(listed.keys() ^ (announced.keys() | kept)):
                        raise Violation(f"promise 4: {name}'s inventory is wrong about {wrong}")
                    announced.update(listed)
                    self.recorders, self._unclaimed = self.recorders | self._unclaimed, {}
                    self.disturbed.update(listed)
                case link.Vouched():
                    self.disturbed.update(key for key, _ in message.copies)

    def check(self) -> None:
        worker, machine = self._worker, self._worker.machine
        if self.disturbed:
            for key in self.disturbed:
                if key in self._announced and not self.has(key, self._announced[key][0]):
                    raise Violation(f"promise 1: {worker.name} lost key {key} without an order")
                self._weigh(key)
            self.disturbed.clear()
            self.check_memory()
        while self._unwelcome:
            message = self._unwelcome.pop()
            taken = machine.assigned if isinstance(message, link.Run) else machine.store.copies
            if message.key in taken:
                raise Violation(f"promise 3: {worker.name} took {message} while paused")

    def check_memory(self) -> None:
        worker = self._worker
        held = self._process_bytes + worker.arena.resident + self._tiny_bytes
        held += COPY_BOOKKEEPING * len(worker.machine.store.copies)
        for slot in worker.slots.values():
            held += slot.resident
        if held > self.peak:
            self.peak = held
            if held > (cap := worker.settings.memory_limit):
                raise Violation(f"promise 3: {worker.name} holds {held:,} bytes of {cap:,}")

    def _withdraw(self, key: int, number: int) -> None:
        if key in self._announced and self._announced[key][0] == number:
            del self._announced[key]
            self.disturbed.add(key)

    def _weigh(self, key: int) -> None:
        copy = self._worker.machine.store.copies.get(key)
        self._tiny_bytes -= self._tiny.pop(key, 0)
        if copy is not None and copy.data is not None and key in self._announced:
            self._tiny[key] = len(copy.data)
            self._tiny_bytes += len(copy.data)


class _Deadline:
    """For one worker's copies to be recorded or struck, by a chore that takes turns with others."""

    def __init__(self, copies: int) -> None:
        self._slices = SPARE_SLICES + copies // slices.TASKS_AT_ONCE
        self._turns = self._most_chores = 0

    def passes(self, chores: int, have_waited: bool) -> bool:
        self._turns += not have_waited
        self._most_chores = max(self._most_chores, chores)
        return not chores or self._turns > self._slices * self._most_chores


class SchedulerWatch:
    put_off: Iterable[tuple[records.Task, records.Worker, Done]] = ()

    def __init__(self, cluster: Cluster) -> None:
        self.processes: dict[records.Worker, Worker] = {}
        self._cluster = cluster
        self._heard: dict[records.Worker, dict[int, int]] = {}
        self._touched: list[tuple[records.Worker, int]] = []
        self._joining: dict[records.Worker, _Deadline] = {}
        self._left: dict[records.Worker, _Deadline] = {}
        self._vouched: set[tuple[records.Worker, int, int]] = set()
        self._orphaned: list[tuple[records.Result, int, records.Worker]] = []
        self._strike = cluster.strike
        cluster.strike = self._judge_strike  # type: ignore[method-assign]
        self._given_up: list[records.Result] = []  # with any copies that are away, or in the store
        self._strike_all = cluster.strike_all
        cluster.strike_all = self._judge_strike_all  # type: ignore[method-assign]
        self._discard = cluster.discard
        cluster.discard = self._judge_discard  # type: ignore[method-assign]

    def joined(self, record: records.Worker, process: Worker, hello: link.Register) -> None:
        self.processes[record] = process
        self._joining[record] = _Deadline(len(hello.inventory))
        self._heard[record] = {each.key: each.copy for each in hello.inventory}
        process.watch.on_record = self._heard[record]
        self._touched += [(record, each.key) for each in hello.inventory]

    def left(self, record: records.Worker) -> None:
        self._left[record] = _Deadline(len(record.held))
        del self.processes[record], self._heard[record]

    def hears(self, record: records.Worker, messages: Iterable[link.FromWorker]) -> None:
        for message in messages:
            if isinstance(message, link.Done | link.Fetched):
                self._heard[record][message.key] = message.copy
                self._touched.append((record, message.key))
            elif isinstance(message, link.Damaged):
                self.frees(record, [(message.key, message.copy)])
            elif isinstance(message, link.Vouched):
                self._vouched.update((record, *copy) for copy in message.copies)

    def frees(self, record: records.Worker, copies: list[tuple[int, int]]) -> None:
        heard = self._heard[record]
        for key, number in copies:
            if heard.get(key) == number:
                del heard[key]
            self._touched.append((record, key))

    def check_drops(self) -> None:
        for result, checksum, worker in self._orphaned:
            if result.checksum == checksum:  # or else a new generation has taken its place
                raise Violation(f"promise 1: {worker.name} dropped the last copy of {result.name}")
        while self._given_up:
            if (result := self._given_up.pop()).checksum == DISPUTED:
                raise Violation(f"promise 1: a dispute deleted {result.name}, which is held")
        self._orphaned.clear()
        self._vouched.clear()

    def check_record(self, chores: int, have_waited: bool) -> None:
        """A worker may be partly joined, or partly gone, only for as long as its copies take.

        So many `chores` are left after this turn. They `have_waited` if a failure was spreading.
        """
        for record in list(self._left):
            if not record.held:
                del self._left[record]
            elif self._left[record].passes(chores, have_waited):
                raise Violation(f"promise 4: {record.name} has left, and is still a holder")
        for record in list(self._joining):
            if not record.alive or self._cluster.workers.get(record.name) is record:
                del self._joining[record]
            elif self._joining[record].passes(chores, have_waited):
                raise Violation(f"promise 4: {record.name} is still only partly joined")
        if self._cluster.recovering:
            return
        touched, self._touched = self._touched, []
        for record, key in touched:
            if record in self._joining:
                self._touched.append((record, key))
            elif record.alive:
                held = record.held.get(key)
                recorded = held.holders.get(record) if held and held.holders else None
                heard = self._heard[record].get(key)
                if chores and self._is_put_off(record, key, heard):
                    self._touched.append((record, key))  # it is checked once its report is judged
                elif recorded != heard and (key, heard) not in record.struck:
                    text = f"{record.name} has copy {heard} of key {key}, recorded as {recorded}"
                    raise Violation(f"promise 4: {text}")

    def _is_put_off(self, record: records.Worker, key: int, copy: int | None) -> bool:
        """Its report waits while what came from the former generation is undone."""
        reports = self.put_off
        return any(w is record and (done.key, done.copy) == (key, copy) for _, w, done in reports)

    def _judge_strike(self, result: records.Result, worker: records.Worker) -> None:
        if self._cluster.recovering:
            raise Violation(f"promise 1: {worker.name} must free {result} before recovery ends")
        holders = result.holders or {}
        only_on_workers = not result.is_at_scheduler
        real = worker.alive and self._heard[worker].get(result.key) == holders[worker]
        if result.refs and result.checksum and only_on_workers and real:
            others = (each for each in holders.items() if each[0] is not worker)
            is_stored = self.processes[worker].world.store.stands_in(
                self._cluster.objects.of(result)
            )
            if not (is_stored or any(self._stands_in(result.key, *other) for other in others)):
                self._orphaned.append((result, result.checksum, worker))
        self._strike(result, worker)

    def _judge_strike_all(self, result: records.Result) -> None:
        if result.holds and result.checksum:
            self._given_up.append(result)
        self._strike_all(result)

    def _judge_discard(self, worker: records.Worker, key: int, copy: int) -> None:
        if self._cluster.recovering:
            raise Violation(f"promise 1: {worker.name} must free key {key} before recovery ends")
        self._discard(worker, key, copy)

    def _stands_in(self, key: int, holder: records.Worker, number: int) -> bool:
        """A holder that dies just after answering is a crash, not a bad drop."""
        if not holder.alive:
            return False
        process = self.processes[holder]
        reachable = process.world.network.can_talk(process, process.world.scheduler)
        answered = (holder, key, number) in self._vouched
        return answered or (reachable and process.watch.has(key, number))
