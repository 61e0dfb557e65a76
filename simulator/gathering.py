"""A worker's part in an exchange: measuring its blocks' sections, and gathering one section."""

from __future__ import annotations

from array import array
from collections.abc import Callable
from typing import TYPE_CHECKING

from simulator.transfers import Transfer
from slackwater.core.worker import events
from slackwater.core.worker.effects import Copy, Gather
from slackwater.protocol.exchanges import Blocks, Holders, MeasureSections, SectionSizes
from slackwater.runtime.spill import LEAST_TIMED_RANGE

if TYPE_CHECKING:
    from simulator.worker import Worker

RETRY_SECONDS = 0.2


def measure(worker: Worker, question: MeasureSections) -> None:
    """Each block is divided evenly, into as many sections as its task's habits say."""
    copies = [worker.machine.store.find(*block) for block in question.blocks]
    ends = array("Q")
    if all(copies):
        count = worker.world.work.tasks[question.blocks[0][0]].habits.sections
        size = sum(copy.size for copy in copies if copy)
        ends.extend(size * (section + 1) // count for section in range(count))
    worker.report(SectionSizes(question.exchange, question.round, ends.tobytes()))


class Pieces(Transfer):
    """One section of some blocks on one worker. Nothing is pinned while they are read."""

    blocks: Blocks
    size: int

    def read_at(self, holder: Worker) -> None:
        copies = [holder.machine.store.find(*block) for block in self.blocks]
        on_disk = [copy for copy in copies if copy and not copy.ready]
        seconds = self.seconds(holder.host, self.size)
        if on_disk:
            size = self.size * len(on_disk) // len(copies)
            seconds = max(seconds, reading := holder.host.disk.carry(size))
            holder.count_reading(reading)
            if size >= LEAST_TIMED_RANGE * len(on_disk):
                holder.after(reading, holder._measured_disk)
            holder.report(events.ReadBack(size))
        damaged = [copy for copy in on_disk if not holder.is_intact_on_disk(copy)]
        for copy in damaged:
            holder.report(events.Doubted(copy))
        holder.after(seconds, self.sent, holder, all(copies) and not damaged)


class Gathering:
    """Asks every holder, directly and then by way of the scheduler. It keeps what has arrived."""

    def __init__(self, worker: Worker, copy: Copy) -> None:
        self.copy = copy
        self._worker = worker
        self._arrived: set[int] = set()
        self._holders: Holders = []
        self._asked: dict[Pieces, None] = {}
        self._failed: list[str] = []

    def start(self, order: Gather, done: Callable[[str, bool], None]) -> None:
        """`done` is given the first holder that failed, and whether all has arrived."""
        self._done, self._failed, self._holders = done, [], order.holders
        count = sum(len(blocks) for _, blocks in order.holders)
        for address, held in order.holders:
            if blocks := [block for block in held if block[0] not in self._arrived]:
                self._ask(address, blocks, self.copy.size * len(blocks) // count, relayed=False)
        self._end_if_answered()

    def stop(self, holders: Holders) -> None:
        if holders is self._holders:
            self._holders = []
            for pieces in self._asked:
                pieces.end(False, 0.0)

    def _ask(self, address: str, blocks: Blocks, size: int, relayed: bool) -> None:
        worker, world = self._worker, self._worker.world
        sender = world.addresses.get(address)
        is_far = sender is not None and sender.host is not worker.host and not relayed

        def answered(intact: bool) -> None:
            del self._asked[pieces]
            worker.senders.end(pieces, intact)
            if intact and is_far and sender:
                sender.count_sent(size)
            if intact:
                self._arrived.update(key for key, _ in blocks)
            elif not self._holders:
                self._failed.append(address)
            elif not relayed and world.network.can_talk(worker, world.scheduler):
                self._ask(address, blocks, size, relayed=True)
            else:
                self._failed.append(address)
                if relayed and (holder := world.addresses.get(address)) and holder.blocked:
                    for key, _ in blocks:
                        world.scheduler.after(0.0, world.scheduler.found_unreadable, address, key)
            self._end_if_answered()

        pieces = Pieces(world, worker, worker.host, *blocks[0], answered)
        pieces.blocks, pieces.size, self._asked[pieces] = blocks, size, None
        if is_far:
            worker.senders.begin(pieces, address)
        if relayed:
            pieces.by_way_of = world.scheduler
        if address == worker.address:
            worker.after(0.0, pieces.read_at, worker)
        else:
            pieces.start(address)

    def _end_if_answered(self) -> None:
        if self._asked:
            return
        if self._failed:
            self._worker.after(RETRY_SECONDS, self._done, self._failed[0], False)
        else:
            self._worker.after(0.0, self._done, "", True)
