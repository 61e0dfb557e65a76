"""The client, with its methods for collections and results. Its bases have the others."""

from __future__ import annotations

import copy
import time
from collections.abc import Callable, Hashable, Iterator, Mapping, ValuesView
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from operator import attrgetter
from typing import TYPE_CHECKING, Any

from dask.core import flatten
from dask.delayed import delayed
from dask.utils import is_namedtuple_instance

from slackwater.client import defaults, editions, libraries, work
from slackwater.client.arguments import (
    Resources,
    Timeout,
    Workers,
    refuse,
    refuse_forwarded,
    task_options,
    worker_names,
)
from slackwater.client.asynchronous import in_thread, make_awaitable
from slackwater.client.batches import Batching
from slackwater.client.calls import Calling
from slackwater.client.connection import CONNECT_SECONDS
from slackwater.client.datasets import Sharing
from slackwater.client.debugging import Debugging
from slackwater.client.futures import Future, await_ends, futures_of, usable
from slackwater.client.naming import token_of, unique_token
from slackwater.client.results import collect
from slackwater.client.scheduler_handle import SchedulerHandle
from slackwater.client.session.holds import Lease
from slackwater.client.session.outgoing import UNNUMBERED, pieces
from slackwater.client.setup import SettingUp
from slackwater.client.shipping import Shipping
from slackwater.client.sidecar import RunningOnScheduler
from slackwater.dask_compat.collections import plan as plan_collections
from slackwater.dask_compat.delayeds import is_collection
from slackwater.dask_compat.diverting import StandIn
from slackwater.protocol.clients import Reset, Retry
from slackwater.task.worker import seceded
from slackwater.unsupported import CLIENT_METHODS, refusal

DURABLE_COPIES = 2
_CONTAINERS = list, tuple, set, dict, Iterator
WAITING_METHODS = (
    *("cancel", "close", "gather", "get_dataset", "get_versions", "has_what", "list_datasets"),
    *("ncores", "nthreads", "publish_dataset", "rebalance", "register_plugin", "replicate"),
    *("register_worker_callbacks", "register_worker_plugin", "retire_workers", "run", "scatter"),
    *("shutdown", "unpublish_dataset", "unregister_worker_plugin", "upload_file"),
    *("restart", "retry", "run_on_scheduler", "wait_for_workers", "who_has"),
    *("call_stack", "get_worker_logs", "processing", "profile", "report"),
    *("recreate_error_locally", "recreate_task_locally"),
)


class Client(
    Calling, Batching, SettingUp, Shipping, Debugging, Sharing, RunningOnScheduler, StandIn
):
    """A connection to a cluster, with dask.distributed's methods. Threads may share it."""

    runs_exchanges = True  # so graphs that are built while it is Dask's scheduler declare them

    def retry(self, futures: Any) -> None:
        """Runs failed tasks again, with the failed tasks before and after them."""
        session = self.session
        ended = ("error", "finished")  # no client is told when a finished result fails after all
        leases = [usable(f, session) for f in futures_of(futures) if f.status in ended]
        for piece in pieces([lease.hold.id for lease in leases]):
            session.commit(Retry(UNNUMBERED, piece))

    def restart(self, timeout: Timeout = None, wait_for_workers: bool = True) -> None:
        """Cancels all of this client's work and frees its results. Other clients' work goes on."""
        session = self.session
        session.holds.cancel_all(CancelledError("the client was restarted"))
        session.commit(Reset(UNNUMBERED))
        editions.note_restart(session)
        self._upload_again()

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
        unfinished = [each.hold for each in leases.values() if each.hold.status != "finished"]
        with defaults.fetched_through(self.link):
            for hold in unfinished:
                hold.check()
        with seceded(any(hold.status == "pending" for hold in unfinished)):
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
        job_name: str | None = None,
        **unsupported: Any,
    ) -> Any:
        """Computes a key, or nested lists of keys, of a Dask graph. Without `sync`, as futures."""
        refuse_forwarded("get", unsupported, through_dask=not isinstance(dsk, Mapping))
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        flat = list(dict.fromkeys(flatten([keys])))
        if not sync:
            return _nest(keys, work.submit_graph(self, dsk, flat, options, job_name))

        def run() -> Any:
            return _nest(keys, work.run_graph(self, dsk, flat, options, job_name))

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
        job_name: str | None = None,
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
        futures = self._start(items, optimize_graph, options, job_name, persist=False)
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
        job_name: str | None = None,
        **unsupported: Any,
    ) -> Any:
        """Starts computing collections, and returns equal ones whose parts stay on the cluster."""
        refuse_forwarded("persist", unsupported, through_dask=False)
        options = task_options(workers, allow_other_workers, retries, priority, resources)
        many = isinstance(collections, list | tuple | set | frozenset)
        items = list(collections) if many else [collections]
        for item in items:
            if not is_collection(item):
                raise TypeError(f"persist takes Dask collections, not {type(item).__name__}")
        results = self._start(items, optimize_graph, options, job_name, persist=True)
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
        self._await_workers(1, timeout, patience=self.timeout)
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
        """Makes this the default client of the calling thread or coroutine, within the block."""
        with defaults.using(self, insist=True):
            yield

    def _start(
        self, items: list[Any], optimize: bool, options: Any, name: str | None, persist: bool
    ) -> list[Any]:
        places = [index for index, item in enumerate(items) if is_collection(item)]
        if places:
            with defaults.using(self):
                began = time.monotonic()
                plan = plan_collections([items[index] for index in places], optimize, persist)
                futures = work.submit_graph(self, plan.graph, plan.keys, options, name, began)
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


def _is_container(item: object) -> bool:
    return isinstance(item, _CONTAINERS)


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


libraries.install()
