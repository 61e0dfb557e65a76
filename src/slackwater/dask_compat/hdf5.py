"""Has `to_hdf5` write in this process, since h5py's open file can't be sent to another."""

from __future__ import annotations

from types import FunctionType
from typing import Any

from dask.base import get_scheduler, persist
from dask.core import flatten

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on


def install(core: Any) -> None:
    divert(core.to_hdf5, _to_hdf5)


def _to_hdf5(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not is_on():
        return original(*args, **kwargs)
    here = FunctionType(original.__code__, original.__globals__ | {"store": store_here})
    return here(*args, **original.__kwdefaults__ | kwargs)


def store_here(arrays: list[Any], datasets: list[Any]) -> None:
    """The cluster keeps the arrays, and this process holds one chunk at a time."""
    from dask.array.core import slices_from_chunks

    get = get_scheduler()
    for array, dataset in zip(persist(*arrays), datasets, strict=True):
        futures, keys = dict(array.dask), flatten(array.__dask_keys__())
        for region, key in zip(slices_from_chunks(array.chunks), keys, strict=True):
            dataset[region or ...] = get({key: futures[key]}, key)
