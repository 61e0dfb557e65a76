"""Hands a collection to a loop one part at a time."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future as Fetching
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from slackwater.client.connection import Connection
from slackwater.client.futures import await_ends, futures_of
from slackwater.dask_compat.delayeds import is_collection
from slackwater.system.imports import imported


class Batching(Connection):
    gather: Callable[..., Any]
    get: Callable[..., Any]
    persist: Callable[..., Any]

    def iter_batches(self, collection: Any, prefetch: int = 2) -> Iterator[Any]:
        """Yields a dataframe's or bag's partitions, or an array's rows of blocks, in order.

        `prefetch` more are fetched while the loop works on one. The cluster frees each once it has
        been fetched, and stops the rest if the loop is left.
        """
        is_array = hasattr(collection, "numblocks")
        if not (is_collection(collection) and hasattr(collection, "npartitions")):
            kind = type(collection).__name__
            raise TypeError(f"iter_batches takes a Dask dataframe, array or bag, not {kind}")
        if is_array and not collection.ndim:
            raise TypeError("iter_batches needs an array with at least one axis")
        if not isinstance(prefetch, int) or prefetch < 0:
            raise ValueError(f"prefetch must be a count of batches, not {prefetch!r}")
        if self.asynchronous:
            raise TypeError("iter_batches blocks, so it needs a client that is not asynchronous")
        kept = self.persist(collection)
        rows = deque(self.get(kept.__dask_graph__(), kept.__dask_keys__(), sync=False))
        _release(kept)  # which a cycle would keep until it is collected

        def fetch(row: Any) -> Any:
            await_ends(futures_of(row))  # unlike a gather, this ends if they are released
            parts = self.gather(row)
            _release(row)
            return imported("dask.array.core").finalize([parts]) if type(row) is list else parts

        return _prefetched(fetch, rows, prefetch)


def _release(futures: Any) -> None:
    for future in futures_of(futures):
        future.release()


def _prefetched(fetch: Callable[[Any], Any], rows: deque[Any], prefetch: int) -> Iterator[Any]:
    threads = ThreadPoolExecutor(prefetch + 1, "slackwater-batches")
    fetching: deque[tuple[Fetching[Any], Any]] = deque()
    try:
        while rows or fetching:
            while rows and len(fetching) <= prefetch:
                fetching.append((threads.submit(fetch, rows[0]), rows.popleft()))
            fetching[0][0].exception()  # so that its futures are released if this is interrupted
            yield fetching.popleft()[0].result()
    finally:
        _release([*rows, *(row for _, row in fetching)])
        threads.shutdown(wait=False, cancel_futures=True)
