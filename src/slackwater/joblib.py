"""Importing this gives joblib, and so scikit-learn, a backend named "slackwater"."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from dask.sizeof import sizeof
from joblib import parallel_config, register_parallel_backend
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from slackwater.client import Client, Future, default_client
from slackwater.config.limits import MIB

SCATTERED_BYTES = MIB  # a larger argument is sent once, however many calls take it


def _run_calls(calls: list[list[Any]]) -> list[Any]:
    with parallel_config(backend="sequential"):  # a slot is one core
        return [function(*args, **kwargs) for function, args, kwargs in calls]


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    supports_retrieve_callback = True
    default_n_jobs = -1

    def __init__(self, client: Client | None = None, **options: Any) -> None:
        super().__init__(**options)
        self._client = client or default_client()
        self._running: dict[Future[Any], object] = {}  # and the arguments that they keep alive

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        return max(sum(self._client.nthreads().values()), 2)  # with 1, joblib would run it here

    def submit(self, func: Any, callback: Callable[[Future[Any]], object]) -> Future[Any]:
        share = self._share
        calls = [
            [function, list(map(share, args)), {name: share(kwargs[name]) for name in kwargs}]
            for function, args, kwargs in func.items
        ]
        future = self._client.submit(_run_calls, calls, pure=False)
        self._running[future] = calls
        future.add_done_callback(callback)
        future.add_done_callback(lambda done: self._running.pop(done, None))
        return future

    def retrieve_result_callback(self, out: Future[Any]) -> Any:
        return out.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        self._client.cancel(list(self._running))

    def terminate(self) -> None:
        self.reset_batch_stats()

    def _share(self, argument: Any) -> Any:
        large = sizeof(argument) > SCATTERED_BYTES
        return self._client.scatter([argument])[0] if large else argument


register_parallel_backend("slackwater", Backend)
