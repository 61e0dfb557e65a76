import re
import runpy
from pathlib import Path

import numpy as np
import pandas as pd

from slackwater import Client

CHECKOUT = Path(__file__).parents[2]


def example(name):
    return runpy.run_path(str(CHECKOUT / "examples" / f"{name}.py"))


def test_parquet_join(cluster, tmp_path):
    join = example("parquet_join")
    with Client(cluster) as client:
        revenue = join["main"](client, tmp_path, 300_000)
    sales = pd.concat(map(join["sales"], range(3)))
    assert dict(revenue) == dict(sales.merge(join["stores"]()).groupby("region").cents.sum())


def test_iterative_fit(client):
    fit = example("iterative_fit")
    assert np.allclose(fit["main"](client, 4), fit["TRUE_WEIGHTS"], atol=0.05)


def test_xarray_anomaly_larger_than_memory():
    anomaly = example("xarray_anomaly")
    assert anomaly["temperatures"](3).nbytes > 256 << 20
    with Client(n_workers=1, threads_per_worker=1, memory_limit="256MiB"):
        assert np.allclose(anomaly["main"](3), [-0.1, 0, 0.1], atol=0.005)


def test_the_tutorial_finds_the_planted_mistakes(tmp_path):
    page = (CHECKOUT / "docs" / "tutorial.md").read_text()
    (printed,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    assert printed == (CHECKOUT / "examples" / "night.py").read_text().partition("\n\n")[2]

    example("make_sales")["main"](tmp_path, files=4, rows=50_000)
    with Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB"):
        example("night")["main"](tmp_path)
    assert sorted(pd.read_parquet(tmp_path / "odd")["sale"]) == list(range(0, 200_000, 10_000))
