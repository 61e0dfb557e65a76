"""Programs that import a library in one thread while another uses Slackwater."""

import contextlib
import importlib
import importlib.util
import sys
import threading

import dask.array as da
import pytest

from slackwater import Client


@contextlib.contextmanager
def half_imported(name, patch):
    """Another thread has begun to import a module of this name, and has defined nothing in it."""
    begun, may_end = threading.Event(), threading.Event()

    class Slow:
        def find_spec(self, wanted, *_):
            return importlib.util.spec_from_loader(wanted, self) if wanted == "slow" else None

        def create_module(self, spec):
            return None

        def exec_module(self, module):
            begun.set()
            may_end.wait()

    patch.setattr(sys, "meta_path", [Slow(), *sys.meta_path])
    (thread := threading.Thread(target=importlib.import_module, args=["slow"])).start()
    try:
        assert begun.wait(60)
        patch.setitem(sys.modules, name, sys.modules["slow"])
        yield
    finally:
        may_end.set()
        thread.join()
        del sys.modules["slow"]


@pytest.mark.parametrize(
    "name", ["distributed.worker", "dask.bag.core", "dask.dataframe.dask_expr._expr"]
)
def test_a_job_runs_while_a_library_is_half_imported(cluster, monkeypatch, name):
    class Factor:
        value = 2

    with Client(cluster), monkeypatch.context() as patch, half_imported(name, patch):
        ones = da.ones(100, chunks=10)
        doubled = ones.map_blocks(lambda block, by: block * by.value, Factor(), dtype=float)
        assert doubled.sum().compute() == 200
