"""Which leaders' writes a state folder has, and which of those it knows to be acknowledged."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field

from slackwater.core.state.history import encode
from slackwater.core.state.stored import Head, Row, Shelf, decode

# The names of the rows on Shelf.HEAD. Format 2 has only the first.
LATEST = 0
EARLIER = 1  # one for each change of leader: the head that the new one began from
ACKNOWLEDGED = 2
EPOCH_BITS = 32  # random, so that no two terms share an epoch, even after etcd has gone back


@dataclass(slots=True)
class Ancestry:
    """Two heads can't be compared by size alone, since the folders may have parted before both."""

    head: Head = field(default_factory=Head)
    acknowledged: Head = field(default_factory=Head)
    earlier: dict[int, Head] = field(default_factory=dict)  # by epoch

    @classmethod
    def of(cls, rows: Iterable[Row]) -> Ancestry:
        (ancestry := cls()).apply(rows)
        return ancestry

    def apply(self, rows: Iterable[Row]) -> None:
        for shelf, name, blob in rows:
            if shelf == Shelf.HEAD and blob is not None:
                head = decode(shelf, name, blob).value
                if name == LATEST:
                    self.head = head
                elif name == EARLIER:
                    self.earlier[head.epoch] = head
                else:
                    self.acknowledged = head

    def has(self, write: Head) -> bool:
        terms = {**self.earlier, self.head.epoch: self.head}
        if last := terms.get(write.epoch):
            return write.cluster == last.cluster and write.position <= last.position
        first = terms[min(terms)]  # format 2 kept no record of the terms before it
        return not write.epoch or (write.cluster == first.cluster and write.epoch < first.epoch)

    def lacks(self, acknowledged: Head) -> bool:
        """Whether a folder that knows this write to be acknowledged would lose it by following."""
        clusters = {each.cluster for each in (self.head, *self.earlier.values())}
        return acknowledged.cluster in clusters and not self.has(acknowledged)


def replacing(name: int, head: Head) -> list[Row]:
    return [(Shelf.HEAD, name, None), (Shelf.HEAD, name, encode(head))]


def appending(name: int, head: Head) -> list[Row]:
    return [(Shelf.HEAD, name, encode(head))]
