"""A merge that needs files in the spill folder must go to a worker whose disk has room."""

import os

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.cluster.fleet import TESTS
from tests.deploy.processes import eventually


@pytest.mark.parametrize("fault", ["full"])
def test_a_skewed_merge_waits_for_a_worker_with_room_on_its_disk(fleet, fault):
    (disk := fleet.folder / "disk").write_text(fault)
    fleet.scheduler()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    fleet.worker("full", cap="512MiB")
    client = fleet.client(set_as_default=True)

    def sales(part):
        keys = np.concatenate([np.zeros(70_000, "i8"), np.arange(1, 100)])
        return pd.DataFrame({"k": keys, "x": np.random.default_rng(part).random(len(keys))})

    shops = dd.from_pandas(pd.DataFrame({"k": range(100), "name": "abc"}), 4)
    merged = dd.from_map(sales, range(40)).merge(shops, on="k", broadcast=False)
    rows = client.compute(merged.map_partitions(len).sum())
    eventually(lambda: rows.done() or disk.with_name("refused").exists())
    fleet.environment = healthy
    fleet.worker("healthy", cap="512MiB", machine=1)
    assert rows.result(120) == 40 * 70_099
