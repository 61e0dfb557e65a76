"""The one writer of the store's rows, and what its parts know of its health."""

from __future__ import annotations

from itertools import count
from typing import Any

from msgspec.structs import replace

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result
from slackwater.core.state.stored import Shelf, StoredObject
from slackwater.protocol.store import Object


class Rows:
    def __init__(self, cluster: Cluster) -> None:
        self.first = 0  # earlier rows are of earlier schedulers
        self._cluster = cluster
        self._objects = cluster.objects
        self._numbers = count(1)

    def lead(self, instance: int) -> None:
        cluster, objects = self._cluster, self._objects
        self.first = max(instance, max(objects.rows, default=0) + 1)
        self._numbers = count(self.first)
        if (url := cluster.settings.store) != objects.store.url:  # the driver has allowed that
            self._change_store(url=url, folder=objects.store.folder or instance)
            for row, stored in list(objects.rows.items()):
                self.put(row, replace(stored, is_unchecked=stored.is_whole) if url else None)

    def stamp(self) -> None:
        self._change_store(stamp=max(self._objects.store.stamp + 1, self.first), is_behind=False)

    def note_behind(self, is_behind: bool = True) -> None:
        if is_behind != self._objects.store.is_behind:
            self._change_store(is_behind=is_behind)

    def _change_store(self, **changes: Any) -> None:
        self._objects.store = replace(self._objects.store, **changes)
        self._cluster.history.replace(Shelf.STORE, 0, self._objects.store)

    def of(self, result: Result) -> int:
        """Makes one if this generation has none."""
        if (row := self._objects.by_key.get(result.key)) is not None:
            if self._objects.rows[row].object.checksum == result.checksum:
                return row
            self.doom(row)
        name = f"{result.key:016x}-{result.checksum:016x}-{(row := next(self._numbers)):016x}"
        self.put(row, StoredObject(Object(name, result.key, result.size, result.checksum)))
        return row

    def result_of(self, row: int) -> Result | None:
        """If its object is needed. A result that is still ready may yet gain a user."""
        stored, cluster = self._objects.rows[row], self._cluster
        result = cluster.result(stored.object.key)
        if result is None or stored.is_doomed or result.checksum != stored.object.checksum:
            return None
        return result if result.refs or result.ready else None

    def doom(self, row: int) -> None:
        self.change(row, is_whole=False, is_doomed=True, doomed_at=self._cluster.now)

    def change(self, row: int, **changes: Any) -> None:
        if (stored := replace(self._objects.rows[row], **changes)) != self._objects.rows[row]:
            self.put(row, stored)

    def put(self, row: int, stored: StoredObject | None) -> None:
        self._cluster.history.replace(Shelf.OBJECT, row, stored)
        self._objects.apply(row, stored)


def row_of(wanted: Object) -> int:
    return int(wanted.name.rpartition("-")[2], 16)
