"""A pytest plugin that takes Dask's own tests as a catalogue of programs.

    pytest -p tests.random_programs.dasks_own --pyargs dask.dataframe.dask_expr.tests.test_merge

Each collection that is given to `assert_eq` must have one machine's exact answer on a cluster.
A test that fails with `Differs` has found something. CONSTANTS takes what `--set` does.
With SAMPLE, which is a seed, each test runs with only one of its sets of parameters.
With ALL_CALLS, what a test plans, computes or writes by itself is on the cluster too.
"""

import os
import random

import dask
import dask.array.utils
import dask.dataframe.utils
import pytest

from slackwater import Client
from tests.random_programs import running
from tests.random_programs.comparing import difference

_clients = []


class Differs(BaseException):
    """No test may catch it."""


def _assert_eq(*given, **_):
    for collection in filter(dask.is_dask_collection, given[:2]):
        with dask.config.set(scheduler="sync"):
            wanted = collection.compute()
        try:
            with dask.config.set(scheduler=_clients[0]):
                fault = difference(collection.compute(), wanted)
        except Exception as error:
            raise Differs(repr(error)) from error
        if fault:
            raise Differs(fault)
    return True


dask.array.utils.assert_eq = dask.dataframe.utils.assert_eq = _assert_eq


def pytest_collection_modifyitems(items):
    items[:] = [each for each in items if not each.get_closest_marker("network")]
    if seed := os.environ.get("SAMPLE"):
        shuffled = random.Random(seed).sample(items, len(items))
        items[:] = {(each.path, each.originalname): each for each in shuffled}.values()


@pytest.fixture(autouse=True, scope="session")
def cluster():
    with (
        Client(n_workers=1, threads_per_worker=1, memory_limit="2GiB") as client,
        dask.config.set({"dataframe.shuffle.method": "tasks"}),
    ):
        if constants := os.environ.get("CONSTANTS", "").split():
            running.change(constants)
            client.run(running.change, constants)
        _clients.append(client)
        with dask.config.set(scheduler=client if "ALL_CALLS" in os.environ else "sync"):
            yield
