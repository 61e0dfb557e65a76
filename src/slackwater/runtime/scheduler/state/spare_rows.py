"""A compressed copy in memory of the journal's rows, from which a damaged one is repaired."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

import lz4.block

from slackwater.core.state.stored import EXPENDABLE, Row, Shelf

# Values and files are large, and the scheduler's own records have them as they were written.
_LEFT_OUT = frozenset((Shelf.ITEM, Shelf.FILE, *EXPENDABLE))


class SpareRows:
    """A task's record can't stand in for its row, since it changes and its neighbours go."""

    def __init__(self) -> None:
        self._blobs: dict[tuple[int, int], list[bytes]] = {}

    def apply(self, rows: Iterable[Row]) -> None:
        for shelf, name, blob in rows:
            if blob is None:
                self._blobs.pop((shelf, name), None)
            elif shelf not in _LEFT_OUT:
                self._blobs.setdefault((shelf, name), []).append(lz4.block.compress(blob))

    def passing(self, rows: Iterable[Row]) -> Iterator[Row]:
        """Applies rows on their way to another reader."""
        for row in rows:
            self.apply([row])
            yield row

    def blobs(self, shelf: int, name: int) -> list[bytes]:
        return [lz4.block.decompress(each) for each in self._blobs.get((shelf, name), ())]
