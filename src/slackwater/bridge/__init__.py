"""Makes the names that libraries import from `distributed` reach Slackwater.

Nothing here imports a library: its names are diverted if the program imports it. Futures go to the
system that made them. Other calls go to the newest default client of either system or, in a task,
to the task's cluster. Every process imports this, so the client is loaded only when it is needed.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import slackwater
from slackwater import unsupported
from slackwater.bridge import boosting
from slackwater.dask_compat.diverting import divert, divert_class, divert_context, stand_in_for
from slackwater.system.imports import after_import

Original = Callable[..., Any]

_IN_TASKS = ("get_worker", "secede", "rejoin")
_CLASSES = ("Event", "Lock", "MultiLock", "Queue", "Semaphore", "Variable", "performance_report")
_REFUSED = ("get_task_metadata", "get_task_stream")


def install() -> None:
    after_import("dask.base", _divert_dask)
    after_import("distributed", _divert_distributed)
    after_import("joblib.parallel", _register_backends)
    after_import("xarray.backends.locks", _divert_xarray)
    after_import("xgboost.dask", boosting.change_xgboost)
    after_import("lightgbm.dask", boosting.change_lightgbm)


def _divert_dask(base: Any) -> None:
    divert(base.get_scheduler, _get_scheduler)


def _divert_distributed(distributed: Any) -> None:
    divert(distributed.fire_and_forget, _fire_and_forget)
    divert(distributed.futures_of, _futures_of)
    divert(distributed.wait, _wait)
    divert(distributed.progress, _progress)
    divert(distributed.default_client, _default_client)
    divert(distributed.get_client, _get_client)
    divert(distributed.Client.current.__func__, _current)
    divert_context(distributed.worker_client, _worker_client)
    divert_class(distributed.as_completed, _as_completed)
    for name in _IN_TASKS:
        divert(getattr(distributed, name), partial(_for_tasks, name))
    for name in _CLASSES:
        divert_class(getattr(distributed, name), partial(_make, name))
    for name in _REFUSED:
        divert_class(getattr(distributed, name), partial(_refuse, name))
    after_import("slackwater.client", _pass_for_distributed)


def _pass_for_distributed(ours: Any) -> None:
    """Libraries tell futures from plain data with `isinstance`."""
    distributed = sys.modules["distributed"]
    stand_in_for(distributed.Future, ours.Future)
    stand_in_for(distributed.Client, ours.Client)
    ours.KilledWorker.__bases__ = ours.ClusterError, distributed.KilledWorker  # for `except`


def _divert_xarray(locks: Any) -> None:
    divert(locks.get_dask_scheduler, _xarray_scheduler)
    divert(locks.get_write_lock, _xarray_lock)


def _default() -> Any:
    """Our default client, unless one of dask.distributed's has become the default since."""
    defaults = sys.modules.get("slackwater.client.defaults")
    return None if defaults is None or _real_is_default() else defaults.current()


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
    named = isinstance(scheduler, str) and scheduler.lower() in ("distributed", "dask.distributed")
    if named and not get and _is_ours_to_answer():
        return slackwater.get_client().get
    return original(get, scheduler, *args, **kwargs)


def _default_client(original: Original, c: Any = None) -> Any:
    return c or _client_for_caller() or original()


def _current(original: Original, cls: Any, allow_global: bool = True) -> Any:
    return (allow_global and _client_for_caller()) or original(cls, allow_global)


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
    ours, real = slackwater.futures_of(value), _real_futures(value)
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
    ours = _is_ours_to_answer() if first is None else isinstance(first, slackwater.Future)
    return slackwater.as_completed(futures, *args, **kwargs) if ours else None


def _register_backends(parallel: Any) -> None:
    def ours(*args: Any, **options: Any) -> Any:
        from slackwater.client.joblib_backend import Backend

        return Backend(*args, **options)

    def either(*args: Any, **options: Any) -> Any:
        from slackwater.dask_compat.private import distributed_joblib_backend

        client = options.get("client")
        if isinstance(client, slackwater.Client) if client else _is_ours_to_answer():
            return ours(*args, **options)
        return distributed_joblib_backend()(*args, **options)

    parallel.register_parallel_backend("slackwater", ours)
    parallel.register_parallel_backend("dask", either)


def _is_dask_scheduler() -> bool:
    """Whether `.compute()` would run on one of our clusters."""
    if (client := sys.modules.get("slackwater.client")) is None:
        return False
    scheduler = sys.modules["dask.base"].get_scheduler()
    return isinstance(getattr(scheduler, "__self__", None), client.Client)


def _xarray_scheduler(original: Original, *args: Any, **kwargs: Any) -> Any:
    """Under this name xarray closes a file after each write, so that processes can take turns."""
    return "distributed" if _is_dask_scheduler() else original(*args, **kwargs)


def _xarray_lock(original: Original, key: Any) -> Any:
    return slackwater.Lock(key) if _is_dask_scheduler() else original(key)
