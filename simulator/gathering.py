"""A worker's part in an exchange: measuring its blocks' sections, and gathering one section."""

from __future__ import annotations

from array import array
from collections import Counter
from collections.abc import Callable
from itertools import accumulate
from typing import TYPE_CHECKING

from simulator.clock import Violation
from simulator.store import LATENCY
from simulator.transfers import Transfer
from simulator.work import Task
from slackwater.config.limits import LEAST_TIMED_BYTES
from slackwater.core.worker import events
from slackwater.core.worker.effects import Copy, Gather, Redirect
from slackwater.protocol.exchanges import NOWHERE, Blocks, Holders, MeasureSections, SectionSizes
from slackwater.protocol.store import Object, Unserved
from slackwater.runtime.worker.rates import COLLAPSE
from slackwater.runtime.worker.spill.file import LEAST_TIMED_RANGE

if TYPE_CHECKING:
    from simulator.worker import Worker

RETRY_SECONDS = 0.2


def _filled(task: Task) -> range:
    """The sections that a block is evenly divided into."""
    count = task.habits.sections
    return range(task.key % 2, count, 2) if task.habits.banded and count > 1 else range(count)


def _find(worker: Worker, blocks: Blocks) -> tuple[list[Copy], list[Object]]:
    """Those that it holds, and those that it is the proxy of."""
    copies = {block: worker.machine.store.find(*block) for block in blocks}
    proxied = {(e.key, e.checksum): e for some in worker.proxied.values() for e in some}
    stored = [proxied[block] for block, copy in copies.items() if not copy and block in proxied]
    return list(filter(None, copies.values())), stored


def _can_read(worker: Worker, stored: list[Object]) -> bool:
    store = worker.world.store
    keys = [each.key for each in stored if store.outages or not store.objects.get(each.name)]
    if keys and worker.socket is not None:
        worker.socket.send([Unserved(keys, "it is down, or an object is missing or damaged")])
    return not keys


def measure(worker: Worker, question: MeasureSections) -> None:
    copies, stored = _find(worker, question.blocks)
    tasks, ends = worker.world.work.tasks, array("Q")
    if _can_read(worker, stored) and len(copies) + len(stored) == len(question.blocks):
        totals = Counter[range]()
        for copy in copies:
            totals[_filled(tasks[copy.true_key])] += copy.size
        for each in stored:
            totals[_filled(tasks[each.key])] += each.size
        sizes = [0] * tasks[question.blocks[0][0]].habits.sections
        for sections, size in totals.items():
            for at, section in enumerate(sections):
                share = size * (at + 1) // len(sections) - size * at // len(sections)
                sizes[section] += max(share, 1)
        ends.extend(accumulate(sizes))
    answer = SectionSizes(question.exchange, question.round, ends.tobytes())
    if stored:  # each is read whole, to vouch for its index
        seconds = LATENCY + worker.world.store.pipe.carry(sum(each.size for each in stored))
        worker.after(seconds, worker.report, answer)
    else:
        worker.report(answer)


class Pieces(Transfer):
    """One section of some blocks on one worker. Nothing is pinned while they are read."""

    blocks: Blocks
    size: int
    is_called_off = False

    def read_at(self, holder: Worker) -> None:
        copies, stored = _find(holder, self.blocks)
        on_disk = [copy for copy in copies if not copy.ready]
        seconds = self.seconds(holder.host, self.size)
        if holder.host is not self.host:
            holder._count_as_it_leaves(self.size, seconds)
        if stored:
            size = self.size * len(stored) // len(self.blocks)
            seconds = max(seconds, LATENCY + holder.world.store.pipe.carry(size))
        if on_disk:
            size = self.size * len(on_disk) // len(self.blocks)
            seconds = max(seconds, reading := holder.host.disk.carry(size))
            holder.count_reading(reading)
            if (timed := max(size, LEAST_TIMED_RANGE * len(on_disk))) >= LEAST_TIMED_BYTES:
                credit, disk = timed / max(size, 1), holder.host.disk
                rate = credit * disk.rate / max(disk.slowdowns)
                if credit == 1 or COLLAPSE * rate < holder.machine.health.disk_rate:
                    holder.after(reading, holder._measured_disk, credit)
            holder.report(events.ReadBack(size))
        damaged = [copy for copy in on_disk if not holder.is_intact_on_disk(copy)]
        for copy in damaged:
            holder.report(events.Doubted(copy))
        has_all = _can_read(holder, stored) and len(copies) + len(stored) == len(self.blocks)
        holder.after(seconds, self.sent, holder, has_all and not damaged)


class Gathering:
    """Asks every holder, directly and then by way of the scheduler. It keeps what has arrived."""

    def __init__(self, worker: Worker, copy: Copy) -> None:
        self.copy = copy
        self._worker = worker
        self._arrived: Blocks = []
        self._holders: Holders = []
        self._asked: dict[Pieces, str] = {}  # and of whom
        self._failed: list[str] = []

    def start(self, order: Gather, done: Callable[[str, bool], None]) -> None:
        """`done` is given the first holder that failed, and whether all has arrived."""
        self._done, self._section, self._holders = done, order.section, order.holders
        self._ask_all()

    def redirect(self, order: Redirect) -> None:
        if order.covers(self.copy, self._holders):
            self._holders, listed = order.holders, dict(order.holders)
            for pieces, address in self._asked.items():
                if not set(listed.get(address, ())).issuperset(pieces.blocks):
                    pieces.is_called_off = True
                    pieces.end(False, 0.0)

    def _to_read(self, holders: Holders) -> Holders:
        return holders

    def _ask_all(self) -> None:
        self._tried, self._failed, arrived = self._holders, [], set(self._arrived)
        self._listed = self._to_read(self._holders)
        count = sum(len(blocks) for _, blocks in self._listed)
        for address, held in self._listed:
            if (blocks := [each for each in held if each not in arrived]) and address != NOWHERE:
                self._ask(address, blocks, self.copy.size * len(blocks) // count, relayed=False)
        self._end_if_answered()

    def _ask(self, address: str, blocks: Blocks, size: int, relayed: bool) -> None:
        worker, world = self._worker, self._worker.world
        sender = world.addresses.get(address)
        is_far = sender is not None and sender.host is not worker.host

        def answered(intact: bool) -> None:
            del self._asked[pieces]
            worker.senders.end(pieces, intact and not relayed, size)
            if intact and is_far and relayed:
                worker.senders.relayed(address)
            if intact:
                self._arrived += blocks
            elif pieces.is_called_off:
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
        pieces.blocks, pieces.size, self._asked[pieces] = blocks, size, address
        if is_far:
            worker.senders.begin(pieces, address)
        if relayed:
            pieces.by_way_of = world.scheduler
        if address == worker.address:
            worker.after(0.0, pieces.read_at, worker)
        else:
            pieces.start(address)

    def _end_if_answered(self) -> None:
        if not self._asked:
            is_stuck = self._failed and self._holders is self._tried
            self._worker.after(RETRY_SECONDS if is_stuck else 0.0, self._end_round)

    def _end_round(self) -> None:
        tasks, arrived = self._worker.world.work.tasks, set(self._arrived)
        listed = {each for _, held in self._listed for each in held}
        if listed and not arrived <= listed:
            raise Violation(f"promise 2: {tasks[self.copy.key]} mixes two generations of a block")
        if listed and not any(self._section in _filled(tasks[key]) for key, _ in listed - arrived):
            self._holders = []
            self._done("", True)
        elif self._holders is not self._tried:
            self._ask_all()
        else:
            self._holders = []
            self._done(self._failed[0] if self._failed else NOWHERE if listed else "", False)
