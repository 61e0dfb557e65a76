"""What the scheduler knows of an open exchange's blocks: their sizes, and where each is read."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import chain, zip_longest

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker
from slackwater.exchange.blocks import Sizes
from slackwater.protocol.exchanges import NOWHERE, Directory, Holders, MeasureSections, SectionSizes


def _flaws(holder: Worker) -> tuple[bool, ...]:
    """For reading from it, the worst first."""
    return not holder.alive, holder.unreachable, holder.silent, bool(holder.slow), holder.retiring


def is_sound(holder: Worker) -> bool:
    return not any(_flaws(holder))


def _is_only_silent(holder: Worker) -> bool:
    return holder.silent and sum(_flaws(holder)) == 1


def _best_holder(block: Result, current: Worker | None = None, zone: str | None = None) -> Worker:
    """Readers keep to the `current` holder unless another is sounder, or in their `zone`."""
    assert block.holders
    if len(block.holders) == 1:
        return next(iter(block.holders))
    return min(
        block.holders,
        key=lambda w: (_flaws(w), w.zone != zone, w is not current, block.key in w.on_disk),
    )


def is_readable(block: Result) -> bool:
    return block.ready and bool(block.holders)


def _would_move(blocks: Iterable[Result], holder: Worker, zone: str | None = None) -> bool:
    """Whether any of these is no longer to be read there."""
    return not all(is_readable(e) and _best_holder(e, holder, zone) is holder for e in blocks)


class Measurement:
    """Asks each holder for the summed sizes of its blocks' sections. An answer stands whatever
    becomes of the holder, since a block that is made again with the same checksum has those sizes.
    """

    def __init__(self, cluster: Cluster, task: Task, rounds: Iterator[int]) -> None:
        self.checksums: dict[Result, int] = {}  # of the blocks that have been measured
        self._cluster = cluster
        self._key = task.key
        self._rounds = rounds
        self._unasked = list(task.deps)
        self._asked: dict[int, tuple[Worker, dict[Result, int]]] = {}  # by round
        self._answers: list[tuple[list[Result], bytes]] = []

    @property
    def is_complete(self) -> bool:
        return not (self._unasked or self._asked)

    @property
    def is_current(self) -> bool:
        return all(block.checksum == each for block, each in self.checksums.items())

    def ask(self) -> None:
        """About the blocks that can be read, and that no sound holder has been asked about."""
        for number, (holder, blocks) in list(self._asked.items()):
            if not is_sound(holder) and _would_move(blocks, holder):
                self._unasked += self._asked.pop(number)[1]
        unasked, self._unasked = self._unasked, []
        by_holder: dict[Worker, dict[Result, int]] = {}
        for block in unasked:
            if is_readable(block) and (holder := _best_holder(block)).alive:
                by_holder.setdefault(holder, {})[block] = block.checksum
            else:
                self._unasked.append(block)
        for holder, blocks in by_holder.items():
            self._asked[number := next(self._rounds)] = holder, blocks
            named = [(block.key, checksum) for block, checksum in blocks.items()]
            self._cluster.tell(holder, MeasureSections(self._key, number, named))

    def take(self, worker: Worker, answer: SectionSizes) -> None:
        holder, blocks = self._asked.get(answer.round, (None, {}))
        if holder is not worker:
            return
        del self._asked[answer.round]
        if answer.ends:
            self.checksums |= blocks
            self._answers.append(([*blocks], answer.ends))
        else:  # a block has moved, or is about to be reported as damaged
            self._unasked += blocks

    def sizes(self, only_beside: set[Result] | None = None) -> list[int]:
        """By section. `only_beside` counts just the answers that any of those blocks were in."""
        sizes = Sizes()
        for blocks, ends in self._answers:
            if only_beside is None or not only_beside.isdisjoint(blocks):
                sizes.add(ends)
        return sizes.by_section()

    def share_of(self, some: set[Result]) -> list[int]:
        """Their sizes by section. Those that were measured with others are taken to be as large."""
        whole, mixed, found, among = Sizes(), Sizes(), 0, 0
        for blocks, ends in self._answers:
            if (count := sum(map(some.__contains__, blocks))) == len(blocks):
                whole.add(ends)
            elif count:
                mixed.add(ends)
                found, among = found + count, among + len(blocks)
        parts = (each * found // among for each in mixed.by_section())
        return list(map(sum, zip_longest(whole.by_section(), parts, fillvalue=0)))


class _ZoneSources:
    """Chooses the holder that one zone reads each block from, and tells it when that changes."""

    def __init__(self, cluster: Cluster, key: int, measurement: Measurement, zone: str) -> None:
        self.readers: dict[Worker, None] = {}
        self.blocks: dict[Worker | None, list[Result]] = {}  # None has those that are nowhere
        self.directory = Directory(key, [])
        self._cluster = cluster
        self._measurement = measurement
        self._zone = zone
        self._foreign: list[int] | None = None
        self.revise()

    def foreign(self, section: int) -> int:
        """The bytes of it that are read from other zones."""
        if self._foreign is None:
            far = (blocks for at, blocks in self.blocks.items() if at and at.zone != self._zone)
            some = set(chain.from_iterable(far))
            self._foreign = self._measurement.share_of(some) if some else []
        return self._foreign[section] if self._foreign else 0

    def revise(self) -> None:
        """Only blocks with the checksums that were measured are ever named."""
        current = {block: holder for holder, blocks in self.blocks.items() for block in blocks}
        self.blocks, lost, checksums = {}, [], self._measurement.checksums
        for block, checksum in checksums.items():
            if is_readable(block) and block.checksum == checksum:
                holder = _best_holder(block, current.get(block), self._zone)
                self.blocks.setdefault(holder, []).append(block)
            else:
                lost.append(block)
        if lost:
            self.blocks[None] = lost
        holders = [
            (at.address if at else NOWHERE, [(each.key, checksums[each]) for each in blocks])
            for at, blocks in self.blocks.items()
        ]
        if holders != self.directory.holders:
            self.announce(holders)

    def announce(self, holders: Holders) -> None:
        self.directory, self._foreign = Directory(self.directory.exchange, holders), None
        for reader in self.readers:
            self._cluster.tell(reader, self.directory)


class Sources:
    """Where an exchange's readers get each block. Those of one zone share a directory."""

    def __init__(self, cluster: Cluster, key: int, measurement: Measurement) -> None:
        self._cluster = cluster
        self._key = key
        self._measurement = measurement
        self._zones: dict[str, _ZoneSources] = {}

    @property
    def entries(self) -> int:
        """That new directories would put on the links."""
        readers = sum(len(each.readers) for each in self._zones.values())
        return len(self._measurement.checksums) * readers

    def tell(self, reader: Worker) -> bool:
        """Whether it is the first of its zone."""
        if is_first := (name := reader.zone) not in self._zones:
            self._zones[name] = _ZoneSources(self._cluster, self._key, self._measurement, name)
        if reader not in (zone := self._zones[name]).readers:
            zone.readers[reader] = None
            self._cluster.tell(reader, zone.directory)
        return is_first

    def foreign(self, reader: Worker, section: int) -> int:
        return self._zones[reader.zone].foreign(section)

    def left(self, worker: Worker) -> bool:
        """Whether any block was read from it."""
        if own := self._zones.get(worker.zone):
            own.readers.pop(worker, None)
        return any(worker in each.blocks for each in self._zones.values())

    def is_outdated(self, failed: str | None = None, minds_silence: bool = True) -> bool:
        """Looks at the holders that are not sound, and at one that has `failed` a reader."""
        return any(
            holder.unreachable or _would_move(blocks, holder, name)
            for name, zone in self._zones.items()
            for holder, blocks in zone.blocks.items()
            if holder is not None and (holder.address == failed or not is_sound(holder))
            if minds_silence or not _is_only_silent(holder)
        )

    def revise(self) -> None:
        for zone in self._zones.values():
            zone.revise()

    def close(self) -> None:
        for zone in self._zones.values():
            zone.announce([])
