"""Programs that import `distributed` in one thread while another uses Slackwater."""

import sys
from types import ModuleType

import dask.array as da
import pytest

from slackwater import Client


@pytest.mark.xfail(
    strict=True, raises=AttributeError, reason="journal/bugs/graph-fails-while-distributed-loads.md"
)
def test_a_graph_is_built_while_distributed_is_half_imported(cluster, monkeypatch):
    with Client(cluster):
        ones = da.ones(100, chunks=10)
        with monkeypatch.context() as patch:
            patch.setitem(sys.modules, "distributed.worker", ModuleType("distributed.worker"))
            total = ones.sum()
        assert total.compute() == 100
