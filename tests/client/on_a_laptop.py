"""For test_laptops.py: what a user does from a laptop, checked against one process."""

import collections
import contextlib
import dataclasses
import importlib
import io
import pkgutil
import sys
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd

import slackwater
from slackwater.cli import main

address, folder = sys.argv[1], Path(sys.argv[2])
FOR_LINUX = ("driver", "local_cluster", "slurm_cluster")


@dataclasses.dataclass
class Row:
    number: int
    tags: set


def many_objects():
    thinned = set(range(0, 3000, 7))
    thinned -= set(range(2900))
    rows = [Row(n, {n, n + 8}) for n in range(1500)]
    return rows, thinned, list(thinned), collections.Counter("abca"), np.arange(3)


def command(*words):
    with contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO(), write_through=True)) as printed:
        return main([*words[:1], f"--address={address}", *words[1:]]), printed.buffer.getvalue()


for name in ["client", "dask_compat", "exchange", "graph", "objects", "serialization"]:
    package = importlib.import_module(f"slackwater.{name}")
    for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
        if not module.name.endswith(FOR_LINUX):
            importlib.import_module(module.name)

frame = pd.DataFrame({"key": np.arange(4000) % 37, "value": np.arange(4000.0)})
table = pd.DataFrame({"key": range(37), "name": [f"n{each}" for each in range(37)]})
left, array = dd.from_pandas(frame, 20), da.arange(90_000, chunks=3000).reshape(300, 300)
with slackwater.Client(address, grace="8h") as client:
    collections_ = [
        left.merge(table, on="key").groupby("name").value.sum(),
        left.merge(left.groupby("key").value.max().reset_index(), on="key").value_y.sum(),
        left.sort_values("value", ascending=False),
        (array @ array.T).rechunk((300, 15)).map_overlap(np.negative, depth=1).sum(axis=0),
        db.range(500, 20).map(lambda n: n % 7).frequencies(sort=True),
        da.ones((60, 60), chunks=(2, 60)).cumsum(axis=1).rechunk((60, 2)),
        db.range(50, 5).groupby(lambda n: n % 7),
        dask.delayed(np.sum)(array + 1),
    ]
    for each in collections_:
        assert repr(each.compute()) == repr(each.compute(scheduler="sync")), each
    assert client.get({"a": 1, "b": (abs, "a"), "c": (sum, ["a", "b"]), "d": "c"}, "d") == 2
    left.to_parquet(folder / "out")
    assert dd.read_parquet(folder / "out").value.sum().compute() == frame.value.sum()

    (*found, numbers), (*wanted, _) = client.submit(many_objects).result(), many_objects()
    assert found == wanted and list(found[1]) == found[2] and numbers.tolist() == [0, 1, 2]
    assert client.submit(list, wanted[1]).result() == wanted[2]
    lookup = {n: str(n) for n in range(200_000)}
    assert client.submit(dict, client.scatter([lookup])[0]).result() == lookup
    assert client.submit(np.negative, client.scatter(np.ones(1_000_000))).result().sum() == -1e6
    assert list(client.run(abs, -1).values()) == [1, 1]
    client.register_worker_callbacks(lambda dask_worker: setattr(dask_worker, "mark", 5))
    assert client.submit(lambda: slackwater.get_worker().mark).result() == 5
    with slackwater.Lock("table"):
        slackwater.Variable("latest").set(7)

(folder / "code").mkdir()
(folder / "code/night.py").write_text("print('good night')")
assert command("submit", "--wait", "--id=n", f"--working-dir={folder / 'code'}", "night.py")[0] == 0
assert command("logs", "n") == (0, b"good night\n")
assert b"2 workers" in command("status")[1]
for start in slackwater.LocalCluster, slackwater.SLURMCluster, slackwater.Client:
    try:
        start()
    except NotImplementedError as error:
        assert "needs Linux" in str(error)
    else:
        raise AssertionError(start)
assert main(["worker"]) == 2
