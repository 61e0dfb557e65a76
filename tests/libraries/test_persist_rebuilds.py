"""`persist` of collections that have rebuilders of their own."""

import subprocess
import sys
from types import MethodType

import dask.dataframe as dd
import pandas as pd

PLANNED = """
import sys, dask
dask.config.set({"array.query-planning": True})
import pathlib, dask.array as da, numpy as np, slackwater, xarray as xr

file = pathlib.Path(sys.argv[1])
read = da.ones(4, chunks=2).map_blocks(lambda x: x * int(file.read_text()), meta=np.ones(0))
data = xr.Dataset({"a": ("x", read)})
with slackwater.Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB"):
    file.write_text("1")
    old, more = dask.persist(data, data.a + 1)
    assert list(old.a.data.compute()) == [1] * 4 and list(more.data.compute()) == [2] * 4
    file.write_text("5")
    (new,) = dask.persist(data)
    assert list((new.a - old.a).data.compute()) == [4] * 4
"""


def test_a_frame_keeps_its_own_state(default, monkeypatch):
    plain = dd.DataFrame.__dask_postpersist__

    def rebuild(frame, graph, function, arguments):  # as in dask-geopandas
        made = function(graph, *arguments)
        vars(made)["extent"] = vars(frame).get("extent")
        return made

    monkeypatch.setattr(
        dd.DataFrame, "__dask_postpersist__", lambda self: (MethodType(rebuild, self), plain(self))
    )
    frame = dd.from_pandas(pd.DataFrame({"a": range(8)}), 4) + 1
    vars(frame)["extent"] = "known"
    kept = default.persist(frame)
    assert kept.extent == "known" and kept.a.sum().compute() == 36


def test_xarray_with_query_planning_keeps_each_runs_values(tmp_path):
    subprocess.run([sys.executable, "-c", PLANNED, tmp_path / "factor"], check=True, timeout=180)
