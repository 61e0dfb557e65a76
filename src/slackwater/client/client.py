"""The client's methods for running work."""

from __future__ import annotations

import copy
import itertools
import time
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, ValuesView
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from functools import cached_property
from operator import attrgetter
from typing import TYPE_CHECKING, Any, TypeVar

from dask.base import is_dask_collection
from dask.core import flatten
from dask.delayed import delayed
from dask.utils import funcname, is_namedtuple_instance

from slackwater.client import defaults, work
from slackwater.client.arguments import (
    CALL_ARGUMENTS,
    Resources,
    Timeout,
    Workers,
    refuse,
    refuse_forwarded,
    task_options,
    whole_number,
    worker_names,
)
from slackwater.client.asynchronous import in_thread, make_awaitable
from slackwater.client.connection import CONNECT_SECONDS
from slackwater.client.datasets import Sharing
from slackwater.client.debugging import Debugging
from slackwater.client.executor import ClientExecutor
from slackwater.client.futures import Future, await_ends, futures_of, usable
from slackwater.client.gangs import Gangs, new_gang
from slackwater.client.holds import Lease
from slackwater.client.naming import call_token, token_of, unique_token
from slackwater.client.results import collect
from slackwater.client.scheduler_handle import SchedulerHandle
from slackwater.client.session import UNNUMBERED, pieces
from slackwater.client.setup import SettingUp
from slackwater.client.sidecar import RunningOnScheduler
from slackwater.dask_compat.collections import plan as plan_collections
from slackwater.dask_compat.diverting import StandIn
from slackwater.graph.annotations import resource_amounts
from slackwater.graph.compiler import collector_paused
from slackwater.protocol.clients import Options, Reset, Retry
from slackwater.task.worker import seceded
from slackwater.unsupported import CLIENT_METHODS, refusal

T = TypeVar("T")

DURABLE_COPIES = 2
WAITING_METHODS = (
    *("cancel", "close", "gather", "get_dataset", "get_versions", "has_what", "list_datasets"),
    *("ncores", "nthreads", "publish_dataset", "rebalance", "register_plugin", "replicate"),
    *("register_worker_callbacks", "register_worker_plugin", "retire_workers", "run", "scatter"),
    *("shutdown", "unpublish_dataset", "unregister_worker_plugin", "upload_file"),
    *("restart", "retry", "run_on_scheduler", "wait_for_workers", "who_has"),
    *("call_stack", "get_worker_logs", "processing", "profile", "report"),
    *("recreate_error_locally", "recreate_task_locally"),
)


class Client(SettingUp, Debugging, Sharing, RunningOnScheduler, StandIn):
    """A connection to a cluster, with dask.distributed's methods. Threads may share it."""

    runs_exchanges = True  # so graphs that are built while it is Dask's scheduler declare them

    def submit(
        self,
        func: Callable[..., T],
        /,
        *args: Any,
        key: Hashable = None,
        workers: Workers = None,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        allow_other_workers: bool = False,
        pure: bool = True,
        **kwargs: Any,
    ) -> Future[T]:
        """Runs `func(*args, **kwargs)`, with each future among the arguments as its result.

        Equal pure calls, and calls with equal keys, share a result while a future refers to it.
        """
        _check_call("submit", func, kwargs, workers, allow_other_workers)
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        if options is not None and options.workers:
            options = self._gangs.options_for(func, kwargs, options)
        if key is None:
            key = next(_call_keys(funcname(func), func, [args], kwargs, pure))
        return work.submit_calls(self, func, [(key, args, kwargs)], options)[0]

    def map(
        self,
        func: Callable[..., T],
        /,
        *iterables: Iterable[Any],
        key: str | Iterable[Hashable] | None = None,
        workers: Workers = None,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        allow_other_workers: bool = False,
        pure: bool = True,
        batch_size: int | None = None,
        **kwargs: Any,
    ) -> list[Future[T]]:
        """Submits `func` for each item. `key` is a prefix, or one key for each call."""
        _check_call("map", func, kwargs, workers, allow_other_workers)
        if not iterables:
            raise TypeError("map needs at least one iterable")
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        rows = list(zip(*iterables, strict=False))
        if key is None or isinstance(key, str):
            keys = list(_call_keys(key or funcname(func), func, rows, kwargs, pure))
        elif len(keys := list(key)) != len(rows):
            raise ValueError(f"map was given {len(keys)} keys for {len(rows)} calls")
        calls = list(zip(keys, rows, itertools.repeat(kwargs)))
        step = whole_number("batch_size", batch_size or len(calls) or 1, 1)
        futures = []
        self.session.end_calls(funcname(func))
        with collector_paused():
            for start in range(0, len(calls), step):
                futures += work.submit_calls(self, func, calls[start : start + step], options)
        self.session.end_calls(funcname(func))
        return futures

    def map_together(
        self,
        func: Callable[..., T],
        /,
        *iterables: Iterable[Any],
        workers: Iterable[str] | None = None,
        resources: Resources = None,
        **kwargs: Any,
    ) -> list[Future[T]]:
        """Like `map`, for calls that talk to each other. `workers` has one worker for each call.

        They start together and run only once: if one fails or is lost, all of them fail.
        """
        _check_call("map_together", func, kwargs, None, False)
        rows = list(zip(*iterables, strict=False))
        places = [[]] * len(rows) if workers is None else [[w] for w in worker_names(workers)]
        if len(places) != len(rows):
            raise ValueError(f"map_together was given {len(places)} workers for {len(rows)} calls")
        keys = _call_keys(funcname(func), func, rows, kwargs, pure=False)
        gang, amounts = new_gang(len(rows)), resource_amounts(resources or {})
        return [
            work.submit_calls(
                self,
                func,
                [(key, row, kwargs)],
                Options(workers=place, gang=gang, resources=amounts),
            )[0]
            for key, row, place in zip(keys, rows, places, strict=True)
        ]

    def retry(self, futures: Any) -> None:
        """Runs failed tasks again, with the failed tasks before and after them."""
        session = self.session
        leases = [usable(f, session) for f in futures_of(futures) if f.status == "error"]
        for piece in pieces([lease.hold.id for lease in leases]):
            session.commit(Retry(UNNUMBERED, piece))

    def restart(self, timeout: Timeout = None, wait_for_workers: bool = True) -> None:
        """Cancels all of this client's work and frees its results. Other clients' work goes on."""
        session = self.session
        session.holds.cancel_all(CancelledError("the client was restarted"))
        session.commit(Reset(UNNUMBERED))

    def gather(self, futures: Any, errors: str = "raise", **unsupported: Any) -> Any:
        """Replaces the futures in nested lists, tuples, sets and dicts by their results.

        With errors="skip", failed ones are left out of an outer list, and are None elsewhere.
        """
        refuse("gather", unsupported)
        if errors not in ("raise", "skip"):
            raise ValueError(f"errors must be 'raise' or 'skip', not {errors!r}")
        session = self.session
        found: list[Future[Any]] = []

        def note(future: Future[Any]) -> Future[Any]:
            found.append(future)
            return future

        futures = _replace(futures, note)  # which also turns iterators into lists
        if errors == "skip":
            await_ends(found)
            found = [future for future in found if future.status == "finished"]
        leases: dict[int, Lease] = {future.id: usable(future, session) for future in found}
        for lease in leases.values():
            lease.hold.check()
        with seceded(any(lease.hold.status == "pending" for lease in leases.values())):
            values = collect(self.link, session, list(leases))
        if errors == "skip" and isinstance(futures, list):
            futures = [f for f in futures if not isinstance(f, Future) or f.id in values]
        return _replace(futures, lambda future: values.get(future.id))

    def get(
        self,
        dsk: Any,
        keys: Any,
        workers: Workers = None,
        allow_other_workers: bool | None = None,
        *,
        sync: bool = True,
        asynchronous: bool | None = None,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        **unsupported: Any,
    ) -> Any:
        """Computes a key, or nested lists of keys, of a Dask graph. Without `sync`, as futures."""
        refuse_forwarded("get", unsupported, through_dask=not isinstance(dsk, Mapping))
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        flat = list(dict.fromkeys(flatten([keys])))
        if not sync:
            return _nest(keys, work.submit_graph(self, dsk, flat, options))

        def run() -> Any:
            return _nest(keys, work.run_graph(self, dsk, flat, options))

        if asynchronous is None:  # Dask's own calls pass an expression, and can't await
            asynchronous = self.asynchronous and isinstance(dsk, dict)
        return in_thread(run) if asynchronous else run()

    def compute(
        self,
        collections: Any,
        sync: bool = False,
        optimize_graph: bool = True,
        workers: Workers = None,
        allow_other_workers: bool = False,
        *,
        retries: int | None = 0,
        resources: Resources = None,
        priority: int = 0,
        traverse: bool = True,
        **unsupported: Any,
    ) -> Any:
        """Gives a future for a collection, or a list of them for several. With `sync`, results."""
        refuse("compute", unsupported)
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        many = isinstance(collections, list | tuple | set | frozenset)
        items = list(collections) if many else [collections]
        if traverse:
            items = [delayed(item) if _is_container(item) else item for item in items]
        futures = self._start(items, optimize_graph, options, persist=False)
        futures = futures if many else futures[0]
        return self.gather(futures) if sync else futures

    def persist(
        self,
        collections: Any,
        optimize_graph: bool = True,
        workers: Workers = None,
        allow_other_workers: bool | None = None,
        *,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        **unsupported: Any,
    ) -> Any:
        """Starts computing collections, and returns equal ones whose parts stay on the cluster."""
        refuse_forwarded("persist", unsupported, through_dask=False)
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        many = isinstance(collections, list | tuple | set | frozenset)
        items = list(collections) if many else [collections]
        for item in items:
            if not is_dask_collection(item):
                raise TypeError(f"persist takes Dask collections, not {type(item).__name__}")
        results = self._start(items, optimize_graph, options, persist=True)
        return results if many else results[0]

    def scatter(
        self,
        data: Any,
        workers: Workers = None,
        broadcast: bool = False,
        *,
        hash: bool = True,
        timeout: Timeout = None,
        **unsupported: Any,
    ) -> Any:
        """Sends a value, or each item of a list, tuple, set or dict, and gives futures for them.

        Returns once the scheduler has them on disk and two workers (or all there are) hold them.
        """
        refuse("scatter", unsupported)
        self.wait_for_workers(1, self.timeout if timeout is None else timeout)
        if isinstance(data, range | Iterator):
            data = list(data)
        many = type(data) in (list, tuple, set, frozenset) or is_namedtuple_instance(data)
        count = None if broadcast else DURABLE_COPIES
        among = None if workers is None else worker_names(workers)
        copies = {"n": count, "workers": among and self._addresses(among)}
        if type(data) is dict:
            futures = work.submit_literals(self, data.items(), reuse=False, copies=copies)
        else:
            named = (
                (f"{type(item).__name__}-{token_of(item) if hash else unique_token()}", item)
                for item in (data if many else [data])
            )
            futures = work.submit_literals(self, named, reuse=True, copies=copies)
        self.replicate(futures, count, among)
        if type(data) is dict:
            return dict(zip(data, futures, strict=True))
        return getattr(data, "_make", type(data))(futures) if many else futures[0]

    def get_executor(
        self,
        *,
        pure: bool = True,
        workers: Workers = None,
        allow_other_workers: bool = False,
        retries: int | None = None,
        resources: Resources = None,
        **unsupported: Any,
    ) -> ClientExecutor:
        """A concurrent.futures.Executor that runs calls on this cluster."""
        refuse("get_executor", unsupported)
        options = task_options(workers, allow_other_workers, retries, 0, resources)

        def submit(func: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Future[Any]:
            key = next(_call_keys(funcname(func), func, [args], kwargs, pure))
            return work.submit_calls(self, func, [(key, args, kwargs)], options)[0]

        return ClientExecutor(submit)

    def futures_of(self, futures: Any) -> list[Future[Any]]:
        return futures_of(futures)

    @property
    def futures(self) -> Mapping[Hashable, Future[Any]]:
        """A future for each key that this client holds."""
        return work.KnownKeys(self, self.session)

    @property
    def scheduler(self) -> SchedulerHandle:
        return SchedulerHandle(self)

    @classmethod
    def current(cls, allow_global: bool = True) -> Client:
        return default_client()

    @contextmanager
    def as_current(self) -> Iterator[None]:
        """Makes this the default client, for all threads, within the block."""
        with defaults.using(self):
            yield

    @cached_property
    def _gangs(self) -> Gangs:
        return Gangs()

    def _start(self, items: list[Any], optimize: bool, options: Any, persist: bool) -> list[Any]:
        places = [index for index, item in enumerate(items) if is_dask_collection(item)]
        if places:
            with defaults.using(self):
                began = time.monotonic()
                plan = plan_collections([items[index] for index in places], optimize, persist)
                futures = work.submit_graph(self, plan.graph, plan.keys, options, began)
            for index, build in zip(places, plan.builders, strict=True):
                items[index] = build(futures)
        return items

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            if name in CLIENT_METHODS:
                raise AttributeError(refusal(name, CLIENT_METHODS, "Client."))
            return object.__getattribute__(self, name)


make_awaitable(Client, WAITING_METHODS, attrgetter("asynchronous"))


def default_client(c: Client | None = None) -> Client:
    """The newest open default client or, in a task, one of the task's own cluster."""
    client: Client = c or defaults.require()
    return client


def get_client(
    address: str | None = None, timeout: Timeout = None, resolve_address: bool = True
) -> Client:
    """The default client or, if that is not connected to `address`, a new one."""
    if address is None:
        return default_client()
    with suppress(ValueError):
        if (client := default_client()).is_at(address):
            return client
    return Client(address, timeout=timeout or CONNECT_SECONDS)


def _check_call(
    method: str, func: object, kwargs: dict[str, Any], workers: Workers, loose: bool
) -> None:
    if loose and workers is None:
        raise ValueError("allow_other_workers only means something together with workers")
    if not callable(func):
        raise TypeError(f"{method} takes a function first, not {type(func).__name__}")
    if kwargs:
        refuse(method, kwargs, CALL_ARGUMENTS)


def _call_keys(
    prefix: str, func: object, rows: list[tuple[Any, ...]], kwargs: dict[str, Any], pure: bool
) -> Iterator[Hashable]:
    if not pure:
        token = unique_token()
        return (f"{prefix}-{token}-{index}" for index in range(len(rows)))
    shared = token_of((func, sorted(kwargs.items()))).encode()
    return (f"{prefix}-{call_token(shared, args)}" for args in rows)


def _is_container(item: object) -> bool:
    return isinstance(item, list | tuple | set | dict | Iterator)


def _nest(keys: Any, results: Mapping[Hashable, Any]) -> Any:
    return [_nest(key, results) for key in keys] if isinstance(keys, list) else results[keys]


def _replace(value: Any, replacement: Callable[[Future[Any]], Any]) -> Any:
    if isinstance(value, Future):
        return replacement(value)
    if isinstance(value, dict):
        replaced = copy.copy(value)
        for key, item in value.items():
            replaced[key] = _replace(item, replacement)
        return replaced
    if is_namedtuple_instance(value):
        return value._make(_replace(item, replacement) for item in value)
    if type(value) in (list, tuple, set, frozenset):
        return type(value)([_replace(item, replacement) for item in value])
    if isinstance(value, Iterator | ValuesView):
        return [_replace(item, replacement) for item in value]
    return value
