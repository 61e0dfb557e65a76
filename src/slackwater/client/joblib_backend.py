"""A backend for joblib, and so for scikit-learn."""

from __future__ import annotations

import weakref
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from types import BuiltinMethodType, MethodType, ModuleType
from typing import Any

import numpy as np
from joblib import parallel_config
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from slackwater.client import defaults
from slackwater.client.futures import Future
from slackwater.client.shared_maps import WithMaps, as_shared, is_shared, opened, taken_apart
from slackwater.config.limits import MIB
from slackwater.task import worker
from slackwater.task.worker import seceded

SHARED_BYTES = MIB  # a larger argument is sent once, however many calls take it
MOST_KEPT = 8  # large lists and dicts, which take no weak reference, are kept to be recognised


def run_calls(calls: list[list[Any]]) -> list[Any]:
    """A function may be given as an object and the name of its method."""
    if worker.task is not None:  # joblib's own processes each get a copy of a generator too
        worker.task.may_repeat_draws = True
    with parallel_config(backend="sequential"):  # a slot is one core
        return [
            (getattr(*map(opened, function)) if type(function) is list else opened(function))(
                *map(opened, args), **{name: opened(each) for name, each in kwargs.items()}
            )
            for function, args, kwargs in calls
        ]


@dataclass(eq=False)
class _Kept:
    argument: Any


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """Takes the arguments of joblib's own "dask" backend."""

    supports_retrieve_callback = True
    default_n_jobs = -1

    def __init__(
        self,
        client: Any = None,
        scatter: Sequence[Any] | None = None,
        wait_for_workers_timeout: float = 10,
        nesting_level: int | None = None,
        inner_max_num_threads: int | None = None,
        **submit_options: Any,
    ) -> None:
        """`scatter` is not needed: every large argument is sent once. Calls wait for workers."""
        super().__init__(nesting_level=nesting_level)
        self.client = client or defaults.require()
        self._options = submit_options
        # Each with its `Parallel`, and the arguments that it keeps alive.
        self._running: dict[Future[Any], tuple[Any, object]] = {}
        self._sent: dict[int, tuple[object, Any]] = {}  # by the argument's id
        self._kept: deque[_Kept] = deque(maxlen=MOST_KEPT)

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        return max(sum(self.client.nthreads().values()), 2)  # with 1, joblib would run it here

    def submit(self, func: Any, callback: Any) -> Future[Any]:
        calls = [
            [
                self._share_function(function),
                list(map(self._share, args)),
                {name: self._share(kwargs[name]) for name in kwargs},
            ]
            for function, args, kwargs in func.items
        ]
        future: Future[Any] = self.client.submit(run_calls, calls, pure=False, **self._options)
        self._running[future] = callback.parallel, calls
        future.add_done_callback(callback)
        future.add_done_callback(lambda done: self._running.pop(done, None))
        return future

    def retrieval_context(self) -> seceded:
        return seceded()

    def retrieve_result_callback(self, out: Future[Any]) -> Any:
        return out.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        """Several calls may share this backend, and joblib does not say which one is meant."""
        running = self._running.copy().items()
        self.client.cancel([future for future, (parallel, _) in running if parallel._aborting])

    def terminate(self) -> None:
        self.reset_batch_stats()

    def start_call(self) -> None:
        """The user may have changed an argument, even one of a call that is still unfinished."""
        earlier, self._sent = self._sent, {}  # to which that call's thread may yet add
        earlier.clear()
        self._kept.clear()

    stop_call = start_call

    def _share_function(self, function: Any) -> Any:
        if isinstance(function, MethodType | BuiltinMethodType):
            owner, name = function.__self__, getattr(function, "__name__", "")
            if not isinstance(owner, ModuleType) and getattr(owner, name, None) == function:
                return [self._share(owner), name]
        return self._share(function)

    def _share(self, argument: Any) -> Any:
        sent, key = self._sent, id(argument)
        if entry := sent.get(key):
            return entry[1]
        try:
            stored, parts = taken_apart(argument)
        except Exception:  # `submit` will say what is wrong with it
            return argument
        is_large, shared = stored.size > SHARED_BYTES, argument
        if has_maps := any(map(is_shared, parts)):
            shared = np.frombuffer(stored.tobytes(), np.uint8)
        elif parts:  # futures, for `submit` to replace
            return argument
        if is_large:
            shared = self.client.scatter([shared])[0]
        if has_maps:
            shared = WithMaps(shared, [self._share(e) if is_shared(e) else e for e in parts])
        elif is_shared(argument):
            shared = as_shared(argument, shared)
        if is_large:
            if not type(argument).__weakrefoffset__:
                self._kept.append(argument := _Kept(argument))
            sent[key] = weakref.ref(argument, lambda _: sent.pop(key, None)), shared
        return shared
