"""Values that wait to be read again: in memory while they are few, and then on the worker's disk.

The file bypasses the page cache, so that a spool takes no memory which the cap doesn't count.
Values are written, or read ahead, while the task works on others. One that comes back with another
checksum counts as a failure of the disk.
"""

from __future__ import annotations

import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import GIB, MIB, PAGE
from slackwater.dask_compat.batches import sizes
from slackwater.serialization import Serialized, deserialize, serialize
from slackwater.task import scratch
from slackwater.task.data.disk import write_all
from slackwater.task.worker import note_cut

THREADS = 3  # so that the disk has several of a bucket's pieces to read at once
LEAST_WRITTEN = 2 * MIB
SLOW_SECONDS = 1.5  # of waiting to write a GiB. Reading it back will take about as long again


class Spool:
    """Its file goes with the last reference to it."""

    def __init__(self) -> None:
        self.size = 0
        self._spans: list[tuple[int, int]] = []  # each value's offset and length
        self._held: dict[int, memoryview] = {}  # by offset, until they are written
        self._checksums: dict[int, int] = {}  # by offset
        self._writing: deque[tuple[Future[None], int]] = deque()
        self._descriptor: int | None = None
        self._waited = 0.0  # seconds, for writes
        self._threads = ThreadPoolExecutor(THREADS)  # which start as they are needed

    @classmethod
    def of(cls, values: list[memoryview]) -> Spool:
        """Only reads these bytes, as `stored` gave them."""
        spool = cls()
        spool._held = dict(enumerate(values))
        spool._spans = list(enumerate(map(len, values)))
        return spool

    @property
    def lengths(self) -> list[int]:
        return [size for _, size in self._spans]

    @property
    def is_on_disk(self) -> bool:
        return self._descriptor is not None

    @property
    def is_slow(self) -> bool:
        """Whether the disk has held its task up for longer than shortening the values would."""
        return self._waited >= SLOW_SECONDS * (self.size + 4 * sizes.MOST_BATCH) / GIB

    def add(self, value: Any) -> int:
        """Returns its number. It is copied, so that no larger array stays alive for its sake."""
        return self._add(serialize(value))

    def copy(self) -> Spool:
        """With bytes of its own."""
        spool = Spool()
        for each in self.stored(range(len(self._spans))):
            spool._add(Serialized([each], len(each)))
        return spool

    def _add(self, stored: Serialized) -> int:
        pages, at = _pages(stored.size), 0
        self._held[self.size] = pages
        for part in stored.parts:
            pages[at : (at := at + len(part))] = part
        self._spans.append((self.size, stored.size))
        self._checksums[self.size] = xxh3_64_intdigest(pages[:at])
        self.size += len(pages)
        most = min(LEAST_WRITTEN, sizes.batch_bytes()) if self.is_on_disk else sizes.held_bytes()
        if self.size - next(iter(self._held)) > most:
            self._write_held()
        return len(self._spans) - 1

    def read(self, numbers: Iterable[int]) -> Iterator[Any]:
        return (deserialize(each, copy=not self.is_on_disk) for each in self.stored(numbers))

    def stored(self, numbers: Iterable[int]) -> Iterator[memoryview]:
        """Those values' bytes."""
        if not self.is_on_disk:
            for offset, size in map(self._spans.__getitem__, numbers):
                yield self._held[offset][:size]
            return
        if self._held:
            self._write_held()
        self._wait(0)
        coming: deque[tuple[Future[memoryview], int]] = deque()
        ahead = 0  # bytes, beyond the next value's
        for offset, size in map(self._spans.__getitem__, numbers):
            ahead += size * bool(coming)
            coming.append((self._threads.submit(self._read, offset, size), size))
            while ahead > sizes.batch_bytes() // 2:
                yield coming.popleft()[0].result()
                ahead -= coming[0][1]
        while coming:
            yield coming.popleft()[0].result()

    def _write_held(self) -> None:
        if self._descriptor is None:
            self._descriptor = scratch.direct_file()
            weakref.finalize(self, _close, self._threads, self._descriptor)
        scratch.make_room(self._descriptor, self.size)
        start = next(iter(self._held))
        writing = self._threads.submit(_write, self._descriptor, start, [*self._held.values()])
        self._writing.append((writing, start))
        self._held.clear()
        note_cut(0, self.size - start, 0.0)
        self._wait(max(sizes.batch_bytes(), self.size - start))

    def _wait(self, most_unwritten: int) -> None:
        began = time.perf_counter()
        while self._writing and self.size - self._writing[0][1] > most_unwritten:
            self._writing.popleft()[0].result()
        self._waited += time.perf_counter() - began

    @scratch.on_disk()
    def _read(self, offset: int, size: int) -> memoryview:
        assert self._descriptor is not None
        pages, done = _pages(size), 0
        while done < size:
            if not (count := os.preadv(self._descriptor, [pages[done:]], offset + done)):
                raise OSError("a file has become shorter")
            done += count
        if xxh3_64_intdigest(pages[:size]) != self._checksums[offset]:
            raise OSError("a file has been damaged")
        return pages[:size]


def _pages(size: int) -> memoryview:
    """From the heap, which has them ready, unlike a new mapping."""
    size += -size % PAGE
    loose = np.empty(size + PAGE, np.uint8)
    return loose[-loose.ctypes.data % PAGE :][:size].data


@scratch.on_disk()
def _write(descriptor: int, offset: int, parts: list[memoryview]) -> None:
    write_all(descriptor, offset, parts)


def _close(threads: ThreadPoolExecutor, descriptor: int) -> None:
    """After any write that is under way, or that could land in the next file to be opened."""

    def close() -> None:
        threads.shutdown(cancel_futures=True)
        scratch.close(descriptor)

    if threading.current_thread() is threading.main_thread():
        close()
    else:  # perhaps one of those, which can't wait for itself
        threading.Thread(target=close).start()
