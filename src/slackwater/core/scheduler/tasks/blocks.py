"""What the scheduler knows of an open exchange's blocks: their sizes, and where each is read."""

from __future__ import annotations

from collections.abc import Container, Iterable, Iterator, Mapping, Set
from functools import partial
from itertools import zip_longest

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker
from slackwater.exchange.blocks import Sizes, filled_sections
from slackwater.protocol.exchanges import NOWHERE, Directory, MeasureSections, SectionSizes

ProxyOf = Mapping[Result, Worker]  # see `proxies.py`
_Places = dict[Worker | None, list[Result]]  # None has the blocks that are nowhere


def _flaws(holder: Worker) -> tuple[bool, ...]:
    """For reading from it, the worst first."""
    return not holder.alive, holder.unreachable, holder.silent, bool(holder.slow), holder.retiring


def is_sound(holder: Worker) -> bool:
    return not any(_flaws(holder))


def _best_holder(
    block: Result, proxies: ProxyOf, current: Worker | None = None, zone: str | None = None
) -> Worker | None:
    """Readers keep to the `current` holder unless another is sounder, or in their `zone`."""
    if not (block.ready and block.holders):
        return proxies.get(block) if block.ready else None
    if len(block.holders) == 1:
        return next(iter(block.holders))
    return min(
        block.holders,
        key=lambda w: (_flaws(w), w.zone != zone, w is not current, block.key in w.on_disk),
    )


def is_readable(block: Result, proxies: ProxyOf) -> bool:
    return block.ready and (bool(block.holders) or block in proxies)


def _would_move(
    blocks: Iterable[Result], proxies: ProxyOf, holder: Worker, zone: str | None = None
) -> bool:
    """Whether any of these is no longer to be read there."""
    return any(_best_holder(each, proxies, holder, zone) is not holder for each in blocks)


class Measurement:
    """Asks each holder for the summed sizes of its blocks' sections. An answer stands whatever
    becomes of the holder, since a block that is made again with the same checksum has those sizes.
    """

    def __init__(
        self, cluster: Cluster, task: Task, rounds: Iterator[int], proxies: ProxyOf
    ) -> None:
        self.checksums: dict[Result, int] = {}  # of the blocks that have been measured
        self._cluster = cluster
        self._key = task.key
        self._rounds = rounds
        self._proxies = proxies
        self._unasked = list(task.deps)
        self._asked: dict[int, tuple[Worker, dict[Result, int]]] = {}  # by round
        self.sizes = Sizes()
        self._filled: dict[Result, bytes] = {}  # the `filled_sections` of the answer that it was in
        self._patterns: dict[bytes, bytes] = {}  # of those, so that equal ones are shared

    @property
    def is_complete(self) -> bool:
        return not (self._unasked or self._asked)

    @property
    def is_current(self) -> bool:
        return all(block.checksum == each for block, each in self.checksums.items())

    @property
    def needs_asking(self) -> bool:
        """False while it only waits for sound holders to answer."""
        return bool(self._unasked) or not all(is_sound(each) for each, _ in self._asked.values())

    def ask(self) -> None:
        """About the blocks that can be read, and that no sound holder has been asked about."""
        for number, (holder, blocks) in list(self._asked.items()):
            if not is_sound(holder) and _would_move(blocks, self._proxies, holder):
                self._unasked += self._asked.pop(number)[1]
        unasked, self._unasked = self._unasked, []
        by_holder: dict[Worker, dict[Result, int]] = {}
        for block in unasked:
            if (best := _best_holder(block, self._proxies)) and best.alive:
                by_holder.setdefault(best, {})[block] = block.checksum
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
            self.sizes.add(answer.ends)
            filled = filled_sections(answer.ends)
            self._filled |= dict.fromkeys(blocks, self._patterns.setdefault(filled, filled))
        else:  # a block has moved, or is about to be reported as damaged
            self._unasked += blocks

    def filled_by(self, blocks: Iterable[Result]) -> bytes:
        """By section, whether any of these may have bytes there. Empty if none was measured."""
        patterns = {self._filled[each] for each in blocks if each in self._filled}
        return bytes(map(any, zip_longest(*patterns)))


class _ZoneSources:
    """Chooses the holder that one zone reads each block from, and tells it of those that move."""

    def __init__(
        self, cluster: Cluster, key: int, checksums: dict[Result, int], proxies: ProxyOf, zone: str
    ) -> None:
        """Only blocks with these checksums are ever named."""
        self.readers: dict[Worker, None] = {}
        self.blocks: _Places = {None: list(checksums)}
        self.foreign = 0.0  # the share of their bytes that is read from other zones
        self._cluster = cluster
        self._key = key
        self._checksums = checksums
        self._proxies = proxies
        self._zone = zone
        self._size = sum(each.size for each in checksums) or 1
        self._directory: Directory | None = None  # for new readers, until a block moves
        self.revise(None)

    def tell(self, reader: Worker) -> None:
        if reader not in self.readers:
            self.readers[reader] = None
            self._directory = self._directory or self._listed(self.blocks, amends=False)
            self._cluster.tell(reader, self._directory)

    def revise(self, holders: Container[Worker | None] | None) -> None:
        moved: _Places = {}
        for holder in [each for each in self.blocks if holders is None or each in holders]:
            staying: list[Result] = []
            for block in self.blocks[holder]:
                is_same = block.checksum == self._checksums[block]
                best = _best_holder(block, self._proxies, holder, self._zone) if is_same else None
                (staying if best is holder else moved.setdefault(best, [])).append(block)
            self.blocks[holder] = staying
            if not staying:
                del self.blocks[holder]
        if not moved:
            return
        for holder, blocks in moved.items():
            self.blocks.setdefault(holder, []).extend(blocks)
        far = (blocks for at, blocks in self.blocks.items() if at and at.zone != self._zone)
        self.foreign = sum(each.size for blocks in far for each in blocks) / self._size
        self._directory = None
        if self.readers:
            self.announce(self._listed(moved, amends=True))

    def announce(self, directory: Directory) -> None:
        for reader in self.readers:
            self._cluster.tell(reader, directory)

    def _listed(self, places: _Places, amends: bool) -> Directory:
        checksums = self._checksums
        holders = [
            (at.address if at else NOWHERE, [(each.key, checksums[each]) for each in places[at]])
            for at in sorted(places, key=lambda holder: holder is None)
        ]
        return Directory.for_many(self._key, holders, amends)


class Sources:
    """Where an exchange's readers get each block. Those of one zone share a directory."""

    def __init__(
        self, cluster: Cluster, key: int, checksums: dict[Result, int], proxies: ProxyOf
    ) -> None:
        self._new_zone = partial(_ZoneSources, cluster, key, checksums, proxies)
        self._key = key
        self._proxies = proxies
        self._zones: dict[str, _ZoneSources] = {}

    def tell(self, reader: Worker) -> bool:
        """Whether it is the first of its zone."""
        if is_first := (name := reader.zone) not in self._zones:
            self._zones[name] = self._new_zone(name)
        self._zones[name].tell(reader)
        return is_first

    def foreign(self, reader: Worker) -> float:
        """The share of the exchange that it reads from other zones."""
        return self._zones[reader.zone].foreign

    def left(self, worker: Worker) -> bool:
        """Whether any block was read from it."""
        if own := self._zones.get(worker.zone):
            own.readers.pop(worker, None)
        return any(worker in each.blocks for each in self._zones.values())

    def among(self, workers: Set[Worker]) -> set[Worker]:
        """Those that blocks are read from."""
        return {w for zone in self._zones.values() for w in zone.blocks if w and w in workers}

    def is_outdated(self, failed: str) -> bool:
        """Looks at the holders that are not sound, and at the one that has failed a reader."""
        return any(
            holder.unreachable or _would_move(blocks, self._proxies, holder, name)
            for name, zone in self._zones.items()
            for holder, blocks in zone.blocks.items()
            if holder is not None and (holder.address == failed or not is_sound(holder))
        )

    def revise(self, holders: Container[Worker | None] | None = None) -> None:
        """Chooses again for the blocks of these holders, or for all."""
        for zone in self._zones.values():
            zone.revise(holders)

    def close(self) -> None:
        for zone in self._zones.values():
            zone.announce(Directory(self._key, []))
