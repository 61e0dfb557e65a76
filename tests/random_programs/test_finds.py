"""What random programs have found."""

import dask.dataframe as dd
import pandas as pd

from slackwater.dask_compat.batches import sizes
from tests.exchange.test_differential import check, describe_frame


def test_an_empty_partition_whose_categories_are_too_large(monkeypatch):
    monkeypatch.setattr(sizes, "memory_limit", lambda: 10_000)
    rows = pd.DataFrame({"k": range(9), "c": pd.Categorical(range(9), range(2000))})
    frame = dd.from_pandas(rows.astype({"k": float}), 1)
    check(lambda: frame.set_index("k", divisions=[0, 10, 20, 21]), describe_frame, all_hops=[1])
