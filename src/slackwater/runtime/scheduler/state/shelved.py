"""Reads back the kept results that the scheduler has left in its journal."""

from __future__ import annotations

import asyncio
import contextlib
import sqlite3
from collections import defaultdict

import xxhash

from slackwater.core.scheduler.base.events import OwnCopy
from slackwater.core.state.facts import kept_in
from slackwater.core.state.stored import Shelf
from slackwater.protocol.base import as_checksum
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.spare_rows import SpareRows

CACHED_BATCHES = 16  # of 2 MiB at most. Neighbours are wanted together


class Shelved:
    def __init__(self, journal: Journal, spare: SpareRows | None) -> None:
        self._journal = journal
        self._spare = spare
        self._cached: dict[int, dict[int, bytes]] = {}
        self._turn = asyncio.Lock()

    async def read(self, batch: int, checksums: dict[int, int]) -> dict[int, bytes]:
        """Those keys that have a whole copy. Raises ConnectionError if it can't be read now."""

        def whole(kept: dict[int, bytes]) -> dict[int, bytes]:
            return {key: kept[key] for key, it in checksums.items() if _matches(kept.get(key), it)}

        async with self._turn:
            found = whole(kept := self._cached.pop(batch, {}))
            if len(found) < len(checksums):
                found |= whole(kept := await asyncio.to_thread(self._load, batch))
            if self._spare and len(found) < len(checksums):
                found |= whole(kept := kept_in(self._spare.blobs(Shelf.FACTS, batch)))
            self._cached[batch] = kept
            if len(self._cached) > CACHED_BATCHES:
                del self._cached[next(iter(self._cached))]
        return found

    def whole_on_disk(self, copies: list[OwnCopy]) -> set[int]:
        """Their keys. A small literal is in its batch's own row. Blocks."""
        by_row, whole = defaultdict(list), set[int]()
        for each in copies:
            by_row[each.shelf, each.batch].append(each)
        for (shelf, batch), some in by_row.items():
            with contextlib.suppress(OSError, StartError):
                if shelf == Shelf.FACTS:
                    kept = self._load(batch)
                    whole.update(e.key for e in some if _matches(kept.get(e.key), e.checksum))
                elif self._journal.whole_rows(Shelf.BATCH, batch):
                    whole.update(each.key for each in some)
        return whole

    def _load(self, batch: int) -> dict[int, bytes]:
        try:
            return kept_in(blob for _, blob in self._journal.whole_rows(Shelf.FACTS, batch))
        except StartError as error:
            if isinstance(error.__cause__, OSError | sqlite3.OperationalError):
                raise ConnectionError(str(error)) from error
            return {}


def _matches(data: bytes | None, checksum: int) -> bool:
    return data is not None and as_checksum(xxhash.xxh3_64_intdigest(data)) == checksum
