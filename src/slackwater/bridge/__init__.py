"""Makes the names that libraries import from `distributed` reach Slackwater.

Nothing here imports a library: its names are diverted if the program imports it. Futures go to the
system that made them. Other calls go to the newest default client of either system or, in a task,
to the task's cluster. Every process imports this, so the client is loaded only when it is needed.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial, wraps
from importlib import import_module
from operator import attrgetter
from types import FunctionType
from typing import Any

import slackwater
from slackwater import unsupported
from slackwater.bridge import netcdf
from slackwater.dask_compat.diverting import (
    by_name,
    divert,
    divert_class,
    divert_context,
    stand_in_for,
)
from slackwater.system.imports import Change, after_import, imported, refuse_unknown_versions

Original = Callable[..., Any]

_IN_TASKS = ("get_worker", "secede", "rejoin")
_CLASSES = ("Event", "Lock", "MultiLock", "Queue", "Semaphore", "Variable", "performance_report")
_REFUSED = ("get_task_metadata", "get_task_stream")


@cache
def install() -> None:
    if "_SLACKWATER_REPLAY" in os.environ:  # a script may change things before it makes a client
        import_module("slackwater.task.effects.script").watch()
    after_import("dask.base", _divert_dask)
    after_import("dask.array.wrap", _open_former_ones, needed_by="dask.array.wrap")
    after_import("dask.bag.core", _divert_bags, needed_by="dask.bag")
    after_import("s3fs.core", _change_s3fs, needed_by="s3fs")
    after_import("dask.bytes.core", _divert_blocks, needed_by="dask.bytes")
    after_import("dask.dataframe.io.parquet", _divert_parquet, needed_by="dask.dataframe")
    after_import("dask.dataframe.io.orc.arrow", _divert_orc, needed_by="dask.dataframe.io.orc")
    after_import("dask.bag.avro", _divert_avro, needed_by="dask.bag.avro")
    for reader in ("pyarrow.dataset", "pyarrow.parquet"):
        after_import(reader, lambda _: after_import("pandas", _register_arrow_types, "pandas.io"))
    for change in _changes_to_distributed():
        after_import("distributed", change, needed_by="distributed")
    after_import("joblib", _register_backends, needed_by="joblib")
    after_import("xarray", _divert_xarray, needed_by="xarray.backends")
    searches = "dask_ml.model_selection"
    for name, needed_by, module, function in (
        ("xgboost.dask", "xgboost", "boosting", "change_xgboost"),
        ("lightgbm.dask", "lightgbm", "boosting", "change_lightgbm"),
        (f"{searches}.methods", "dask_ml", "timings", "change_searches"),
        (f"{searches}._incremental", "dask_ml", "timings", "change_incremental_searches"),
        ("optuna_integration.dask", "optuna_integration", "optuna", "change_optuna"),
    ):
        after_import(name, partial(_change_through, module, function), needed_by)


def _change_through(module: str, function: str, library: Any) -> None:
    """That module of this package is loaded only now, so that a task process starts small."""
    getattr(import_module(f"{__name__}.{module}"), function)(library)


def _register_arrow_types(_: Any) -> None:
    """pandas does so as it writes periods or intervals, but another process may read them."""
    import pandas.core.arrays.arrow.extension_types  # noqa: F401


def _open_former_ones(wrap: Any) -> None:
    """Dask 2026.8 curried this function, and the tasks that it made are loaded by its `func`."""
    if isinstance(inner := wrap._broadcast_trick_inner, FunctionType):
        plain = FunctionType(inner.__code__, inner.__globals__, None, inner.__defaults__)
        vars(inner)["func"] = plain


def _divert_bags(module: Any) -> None:
    if _in_task_process():
        from slackwater.dask_compat import bag_maps

        bag_maps.install(module)


def _change_s3fs(module: Any) -> None:
    from slackwater.objects import clients, downloads, routes

    clients.install(module)
    if _in_task_process():
        downloads.install(module)
        routes.install(module)


def _divert_blocks(module: Any) -> None:
    if _in_task_process():
        from slackwater.dask_compat.reading import blocks

        blocks.install_in_tasks(module)


def _divert_parquet(package: Any) -> None:
    reader = package.core.ParquetFunctionWrapper  # a client that lacks it is refused too
    if _in_task_process():
        from slackwater.dask_compat.reading import parquet

        parquet.install(reader)


def _divert_orc(module: Any) -> None:
    from slackwater.dask_compat.reading import versions

    versions.install_for_orc(module)


def _divert_avro(module: Any) -> None:
    from slackwater.dask_compat.reading import versions

    versions.install_for_avro(module)


def _divert_dask(base: Any) -> None:
    divert(base.get_scheduler, _get_scheduler)
    if _in_task_process():
        from slackwater.dask_compat.writing import inside

        inside.install()


def _changes_to_distributed() -> Iterator[Change]:
    """One for each name, so that if one does not fit, the others can say so when they are used."""

    def change(how: Callable[[Any, Any], None], name: str, route: Original) -> Change:
        def make(distributed: Any) -> None:
            if hasattr(distributed, name.partition(".")[0]):  # or else nothing can call it
                how(attrgetter(name)(distributed), route)

        return make

    yield change(divert, "fire_and_forget", _fire_and_forget)
    yield change(divert, "futures_of", _futures_of)
    yield change(divert, "wait", _wait)
    yield change(divert, "progress", _progress)
    yield change(divert, "default_client", _default_client)
    yield change(divert, "get_client", _get_client)
    yield change(divert, "Client.current.__func__", _current)
    yield change(divert_context, "Client.as_current", _as_current)
    yield change(divert_context, "worker_client", _worker_client)
    yield change(divert_class, "as_completed", _as_completed)
    yield from (change(divert, name, partial(_for_tasks, name)) for name in _IN_TASKS)
    yield from (change(divert_class, name, partial(_make, name)) for name in _CLASSES)
    yield from (change(divert_class, name, partial(_refuse, name)) for name in _REFUSED)
    yield _divert_clients
    yield lambda _: after_import("slackwater.client", _pass_for_distributed, "distributed")


def _divert_clients(distributed: Any) -> None:
    real, original = distributed.Client, distributed.Client.__init__

    @wraps(original)
    def connect(client: Any, *args: Any, **kwargs: Any) -> None:
        if sys._getframe(1).f_globals.get("__name__", "").startswith("distributed."):
            return original(client, *args, **kwargs)  # type: ignore[no-any-return]
        from slackwater.bridge import clients

        clients.connect(original, real, client, args, kwargs)

    real.__init__ = connect


def _pass_for_distributed(ours: Any) -> None:
    """Libraries tell futures from plain data with `isinstance`."""
    distributed = sys.modules["distributed"]
    stand_in_for(distributed.Future, ours.Future)
    stand_in_for(distributed.Client, ours.Client)
    ours.KilledWorker.__bases__ = ours.ClusterError, distributed.KilledWorker  # for `except`


def _divert_xarray(xarray: Any) -> None:
    locks = xarray.backends.locks
    before_2025_9 = getattr(locks, "_get_scheduler", None)
    divert(before_2025_9 or locks.get_dask_scheduler, _xarray_scheduler)
    divert(locks.get_write_lock, _xarray_lock)
    netcdf.change_xarray(xarray, _is_dask_scheduler)
    for name in ("Dataset", "DataArray", "DataTree"):
        if kind := getattr(xarray, name, None):
            divert(kind.to_zarr, _xarray_to_zarr)


def _xarray_to_zarr(original: Original, /, *args: Any, **kwargs: Any) -> Any:
    if _default() is not None:  # a task that writes its own region is not made to connect
        from slackwater.dask_compat.writing.clearing import before_xarray

        before_xarray(by_name(original, args, kwargs))
    return original(*args, **kwargs)


def _default() -> Any:
    """Our default client, unless one of dask.distributed's has become the default since."""
    defaults = imported("slackwater.client.defaults")
    if defaults is None or (client := defaults.current()) is None or _real_is_default():
        return None
    refuse_unknown_versions()
    return client


def _real_is_default() -> bool:
    from slackwater.dask_compat.private import real_client_is_default

    return real_client_is_default()


def _in_task_process() -> bool:
    return getattr(sys.modules.get("slackwater.task.worker"), "current", None) is not None


def _in_task() -> bool:
    return getattr(sys.modules.get("slackwater.task.worker"), "task", None) is not None


def _is_ours_to_answer() -> bool:
    return _default() is not None or (_in_task() and not _real_is_default())


def _caller() -> str:
    """The module that called a diverted function or class."""
    frame: Any = sys._getframe(1)
    while (name := str(frame.f_globals.get("__name__"))) == __name__ or _is_diverted(frame):
        frame = frame.f_back
    return name


def _is_diverted(frame: Any) -> bool:
    return bool(frame.f_code.co_filename == divert.__code__.co_filename)


def _client_for_caller() -> Any:
    caller = _caller()
    if caller.startswith("distributed."):
        return None  # its own code can only use a real one
    if caller == "dask.utils":
        return None  # so `da.store` takes the same lock whether or not `distributed` is there
    if caller.startswith("dask."):
        return _default()  # it is only looking, so a task's own collections stay in its process
    return slackwater.get_client() if _is_ours_to_answer() else None


def _get_scheduler(
    original: Original, get: Any = None, scheduler: Any = None, *args: Any, **kwargs: Any
) -> Any:
    ours = _default()  # which refuses a library's unknown version before it builds a graph
    named = isinstance(scheduler, str) and scheduler.lower() in ("distributed", "dask.distributed")
    if named and not get and (ours or _is_ours_to_answer()):
        return slackwater.get_client().get
    return original(get, scheduler, *args, **kwargs)


def _default_client(original: Original, c: Any = None) -> Any:
    return c or _client_for_caller() or original()


def _current(original: Original, cls: Any, allow_global: bool = True) -> Any:
    return (allow_global and _client_for_caller()) or original(cls, allow_global)


def _as_current(original: Original, client: Any) -> Iterator[None]:
    if isinstance(client, slackwater.Client):
        with slackwater.Client.as_current(client):
            yield
    else:
        yield from original(client)


def _get_client(original: Original, address: str | None = None, *args: Any, **kwargs: Any) -> Any:
    client = _client_for_caller()
    if client and (not address or client.is_at(address)):
        return client
    return original(address, *args, **kwargs)


def _for_tasks(name: str, original: Original) -> Any:
    is_ours = _in_task_process() and not _caller().startswith("distributed.")
    return getattr(slackwater, name)() if is_ours else original()


def _worker_client(original: Original, *args: Any, **kwargs: Any) -> Iterator[Any]:
    if not _in_task_process():
        yield from original(*args, **kwargs)
    else:
        with slackwater.worker_client(*args, **kwargs) as client:
            yield client


def _make(name: str, /, *args: Any, **kwargs: Any) -> Any:
    """None leaves it to `distributed`."""
    systems = {type(each).__module__.partition(".")[0] for each in (*args, *kwargs.values())}
    if "distributed" in systems or _caller().startswith("distributed."):
        return None
    is_ours = "slackwater" in systems or _is_ours_to_answer()
    return getattr(slackwater, name)(*args, **kwargs) if is_ours else None


def _refuse(name: str, /, *args: Any, **kwargs: Any) -> None:
    if _is_ours_to_answer():
        raise NotImplementedError(unsupported.refusal(name, unsupported.NAMES))


def _futures_of(original: Original, o: Any, client: Any = None) -> list[Any]:
    return [*original(o, client), *slackwater.futures_of(o)]


def _real_futures(value: Any) -> list[Any]:
    return list(sys.modules["distributed"].futures_of.__wrapped__(value))


def _fire_and_forget(original: Original, obj: Any) -> None:
    slackwater.fire_and_forget(obj)
    original(_real_futures(obj))


def _are_ours(value: Any) -> bool:
    from slackwater.client.waiting import awaitable_in

    ours, real = awaitable_in(value), _real_futures(value)
    if ours and real:
        raise TypeError("futures of Slackwater and of dask.distributed can't be awaited together")
    return bool(ours) or (not real and _is_ours_to_answer())


def _wait(original: Original, fs: Any, *args: Any, **kwargs: Any) -> Any:
    fs = list(fs) if isinstance(fs, Iterator) else fs
    return (slackwater.wait if _are_ours(fs) else original)(fs, *args, **kwargs)


def _progress(original: Original, *futures: Any, **kwargs: Any) -> Any:
    return (slackwater.progress if _are_ours(futures) else original)(*futures, **kwargs)


def _as_completed(futures: Iterable[Any] | None = None, *args: Any, **kwargs: Any) -> Any:
    # Looking into an iterator would use it up.
    first = None if isinstance(futures, Iterator) else next(iter(futures or ()), None)
    kinds = slackwater.Future, slackwater.ActorFuture
    ours = _is_ours_to_answer() if first is None else isinstance(first, kinds)
    return slackwater.as_completed(futures, *args, **kwargs) if ours else None


def _register_backends(joblib: Any) -> None:
    def ours(*args: Any, **options: Any) -> Any:
        from slackwater.client.joblib_backend import Backend

        return Backend(*args, **options)

    def either(*args: Any, **options: Any) -> Any:
        from slackwater.dask_compat.private import distributed_joblib_backend

        client = options.get("client")
        if isinstance(client, slackwater.Client) if client else _is_ours_to_answer():
            return ours(*args, **options)
        return distributed_joblib_backend()(*args, **options)

    joblib.register_parallel_backend("slackwater", ours)
    joblib.register_parallel_backend("dask", either)


def _is_dask_scheduler() -> bool:
    """Whether `.compute()` would run on one of our clusters."""
    if (client := imported("slackwater.client")) is None:
        return False
    scheduler = sys.modules["dask.base"].get_scheduler()
    return isinstance(getattr(scheduler, "__self__", None), client.Client)


def _xarray_scheduler(original: Original, *args: Any, **kwargs: Any) -> Any:
    """Under this name xarray closes a file after each write, so that processes can take turns."""
    if netcdf.is_written_here.get():
        return "threaded"
    return "distributed" if _is_dask_scheduler() else original(*args, **kwargs)


def _xarray_lock(original: Original, key: Any) -> Any:
    is_shared = _is_dask_scheduler() and not netcdf.is_written_here.get()
    return slackwater.Lock(key) if is_shared else original(key)
