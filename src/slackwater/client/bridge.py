"""Makes the functions that libraries import from `distributed` reach Slackwater.

Nothing here imports `distributed`: its functions are diverted if the program imports it. Futures
go to the system that made them. Other calls go to the newest default client, of either system.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import dask

from slackwater.client import defaults, waiting
from slackwater.client.futures import Future, futures_of
from slackwater.client.progress_bar import progress
from slackwater.dask_compat.diverting import divert, divert_class
from slackwater.dask_compat.imports import after_import
from slackwater.dask_compat.private import distributed_joblib_backend, has_distributed_client
from slackwater.net.links import format_address, parse_address

Original = Callable[..., Any]


def install() -> None:
    after_import("distributed", _divert_distributed)
    after_import("joblib.parallel", _register_backends)


def _divert_distributed(distributed: Any) -> None:
    divert(distributed.fire_and_forget, _fire_and_forget)
    divert(distributed.futures_of, _futures_of)
    divert(distributed.wait, _wait)
    divert(distributed.progress, _progress)
    divert(distributed.default_client, _default_client)
    divert(distributed.get_client, _get_client)
    divert(distributed.Client.current.__func__, _current)
    divert_class(distributed.as_completed, _as_completed)


def current_client() -> Any:
    """Slackwater's default client, unless one of dask.distributed's has become the default."""
    if dask.config.get("scheduler", None) == "dask.distributed" and has_distributed_client():
        return None
    return defaults.current()


def _client_for_caller() -> Any:
    caller = sys._getframe(3).f_globals.get("__name__", "")  # above the diverted function
    if caller.startswith("distributed."):
        return None  # its own code can only use a real one
    if caller == "dask.utils":
        return None  # so `da.store` takes a lock whose tasks run in turn, and none waits in a slot
    return current_client()


def _default_client(original: Original, c: Any = None) -> Any:
    return c or _client_for_caller() or original()


def _current(original: Original, cls: Any, allow_global: bool = True) -> Any:
    return (allow_global and _client_for_caller()) or original(cls, allow_global)


def _get_client(original: Original, address: str | None = None, *args: Any, **kwargs: Any) -> Any:
    client = _client_for_caller()
    if client and (not address or _is_at(client, address)):
        return client
    return original(address, *args, **kwargs)


def _is_at(client: Any, address: str) -> bool:
    is_tcp = address.startswith("tcp://") or "://" not in address
    return is_tcp and client.link.address == format_address(*parse_address(address))


def _futures_of(original: Original, o: Any, client: Any = None) -> list[Any]:
    return [*original(o, client), *futures_of(o)]


def _real_futures(value: Any) -> list[Any]:
    return list(sys.modules["distributed"].futures_of.__wrapped__(value))


def _fire_and_forget(original: Original, obj: Any) -> None:
    waiting.fire_and_forget(obj)
    original(_real_futures(obj))


def _are_ours(value: Any) -> bool:
    ours, real = futures_of(value), _real_futures(value)
    if ours and real:
        raise TypeError("futures of Slackwater and of dask.distributed can't be awaited together")
    return bool(ours) or (not real and current_client() is not None)


def _wait(original: Original, fs: Any, *args: Any, **kwargs: Any) -> Any:
    fs = list(fs) if isinstance(fs, Iterator) else fs
    return (waiting.wait if _are_ours(fs) else original)(fs, *args, **kwargs)


def _progress(original: Original, *futures: Any, **kwargs: Any) -> Any:
    return (progress if _are_ours(futures) else original)(*futures, **kwargs)


def _as_completed(futures: Iterable[Any] | None = None, *args: Any, **kwargs: Any) -> Any:
    if isinstance(futures, Iterator):  # looking into it would use it up
        ours = current_client() is not None
    else:
        first = next(iter(futures or ()), None)
        ours = current_client() is not None if first is None else isinstance(first, Future)
    return waiting.as_completed(futures, *args, **kwargs) if ours else None


def _register_backends(parallel: Any) -> None:
    def ours(*args: Any, **options: Any) -> Any:
        from slackwater.client.joblib_backend import Backend

        return Backend(*args, **options)

    def either(*args: Any, **options: Any) -> Any:
        client = options.get("client") or current_client()
        if type(client).__module__.startswith("slackwater."):
            return ours(*args, **options)
        return distributed_joblib_backend()(*args, **options)

    parallel.register_parallel_backend("slackwater", ours)
    parallel.register_parallel_backend("dask", either)
