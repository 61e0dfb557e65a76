"""What the scheduler knows of an open exchange's blocks: their sizes, and where each is read."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker
from slackwater.exchange.blocks import Sizes
from slackwater.protocol.exchanges import NOWHERE, Directory, MeasureSections, SectionSizes


def _flaws(holder: Worker) -> tuple[bool, ...]:
    """For reading from it, the worst first."""
    return not holder.alive, holder.unreachable, holder.silent, bool(holder.slow), holder.retiring


def is_sound(holder: Worker) -> bool:
    return not any(_flaws(holder))


def _is_only_silent(holder: Worker) -> bool:
    return holder.silent and sum(_flaws(holder)) == 1


def _best_holder(block: Result, current: Worker | None = None) -> Worker:
    """A block stays with its `current` holder unless another is sounder."""
    assert block.holders
    if len(block.holders) == 1:
        return next(iter(block.holders))
    return min(block.holders, key=lambda w: (_flaws(w), w is not current, block.key in w.on_disk))


def is_readable(block: Result) -> bool:
    return block.ready and bool(block.holders)


def _would_move(blocks: Iterable[Result], holder: Worker) -> bool:
    """Whether any of these is no longer to be read there."""
    return not all(is_readable(e) and _best_holder(e, holder) is holder for e in blocks)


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


class Sources:
    """Chooses the holder that each block is read from, and tells readers whenever that changes."""

    def __init__(self, cluster: Cluster, key: int, checksums: dict[Result, int]) -> None:
        """Only blocks with these checksums are ever named."""
        self._readers: dict[Worker, None] = {}
        self._cluster = cluster
        self._checksums = checksums
        self._blocks: dict[Worker | None, list[Result]] = {}  # None has those that are nowhere
        self._directory = Directory(key, [])
        self.revise()

    @property
    def entries(self) -> int:
        """That a new directory would put on the links."""
        return len(self._checksums) * len(self._readers)

    def tell(self, reader: Worker) -> None:
        if reader not in self._readers:
            self._readers[reader] = None
            self._cluster.tell(reader, self._directory)

    def left(self, worker: Worker) -> bool:
        """Whether any block was read from it."""
        self._readers.pop(worker, None)
        return worker in self._blocks

    def is_outdated(self, failed: str | None = None, minds_silence: bool = True) -> bool:
        """Looks at the holders that are not sound, and at one that has `failed` a reader."""
        return any(
            holder.unreachable or _would_move(blocks, holder)
            for holder, blocks in self._blocks.items()
            if holder is not None and (holder.address == failed or not is_sound(holder))
            if minds_silence or not _is_only_silent(holder)
        )

    def revise(self) -> None:
        current = {block: holder for holder, blocks in self._blocks.items() for block in blocks}
        self._blocks, lost = {}, []
        for block, checksum in self._checksums.items():
            if is_readable(block) and block.checksum == checksum:
                holder = _best_holder(block, current.get(block))
                self._blocks.setdefault(holder, []).append(block)
            else:
                lost.append(block)
        if lost:
            self._blocks[None] = lost
        holders = [
            (at.address if at else NOWHERE, [(each.key, self._checksums[each]) for each in blocks])
            for at, blocks in self._blocks.items()
        ]
        if holders != self._directory.holders:
            self._announce(Directory(self._directory.exchange, holders))

    def close(self) -> None:
        self._announce(Directory(self._directory.exchange, []))

    def _announce(self, directory: Directory) -> None:
        self._directory = directory
        for reader in self._readers:
            self._cluster.tell(reader, directory)
