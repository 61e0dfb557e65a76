"""The scheduler's record of what is in the store. `scheduler.storing` is its writer."""

from __future__ import annotations

from slackwater.core.state.records import Result
from slackwater.core.state.stored import StoredObject, StoredStore
from slackwater.protocol.store import Object


class Objects:
    """An object has a row from before its first byte is written until after it is deleted."""

    def __init__(self) -> None:
        self.store = StoredStore()
        self.rows: dict[int, StoredObject] = {}
        self.by_key: dict[int, int] = {}  # the names of the rows that are not doomed
        self.count = self.size = 0  # of the whole ones
        self.also_held = 0  # bytes of workers' copies of those, as last counted
        self.relieved_at = float("-inf")  # when it was last making room on a full worker
        self.dropped_at = float("-inf")  # when a worker last gave up a block to it
        self.unserved: dict[str, float] = {}  # when each proxy last failed, if that was lately

    def of(self, result: Result) -> Object | None:
        """The store's copy of a result, if that counts."""
        if (row := self.by_key.get(result.key)) is None:
            return None
        stored = self.rows[row]
        counts = stored.is_whole and stored.object.checksum == result.checksum
        return stored.object if counts else None

    def apply(self, row: int, stored: StoredObject | None) -> None:
        if former := self.rows.pop(row, None):
            self._count(former, -1)
            if self.by_key.get(former.object.key) == row:
                del self.by_key[former.object.key]
        if stored is not None:
            self.rows[row] = stored
            self._count(stored, 1)
            if not stored.is_doomed:
                self.by_key[stored.object.key] = row

    def _count(self, stored: StoredObject, sign: int) -> None:
        if stored.is_whole:
            self.count += sign
            self.size += sign * stored.object.size
