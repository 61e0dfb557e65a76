"""Messages about the libraries that a worker's task processes can share."""

from __future__ import annotations

from slackwater.config.limits import MIB
from slackwater.protocol.base import Message

# Modules that are safe to import before a fork, with about what each adds to those that it needs.
LIBRARIES = {
    "distributed": 20 * MIB,
    "lightgbm": 5 * MIB,
    "xgboost": 10 * MIB,
    "xgboost.dask": 2 * MIB,
    "numpy": 12 * MIB,
    "pandas": 35 * MIB,
    "pyarrow": 5 * MIB,
    "pyarrow.dataset": 5 * MIB,
    "pyarrow.parquet": MIB,
    "dask.array": 35 * MIB,  # it also loads `sparse` and numba, if they are there
    "dask.dataframe": 20 * MIB,
    "boto3": 15 * MIB,
    "requests": 10 * MIB,
    "s3fs": 25 * MIB,
    "scipy.sparse": 10 * MIB,
    "scipy.stats": 30 * MIB,
    "sklearn": 10 * MIB,
    "slackwater.client": 25 * MIB,
    "torch": 130 * MIB,
    "xarray": 10 * MIB,
    "zarr": 10 * MIB,
}


class Importing(Message):
    """A task has begun to import one of LIBRARIES."""

    module: str


class Import(Message):
    """Has a parent import these, and answer with Idle."""

    modules: list[str]


class Expected(Message):
    """From the scheduler: a client's tasks are about to import these, of LIBRARIES."""

    modules: list[str]
