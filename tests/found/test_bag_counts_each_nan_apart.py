"""NumPy's and pandas's missing value is one object, which a dict or a set finds by identity."""

import dask.dataframe as dd
import pandas as pd
import pytest

COUNTS = {
    "frequencies": lambda bag: bag.frequencies().pluck(1),
    "distinct": lambda bag: bag.distinct().map(str),
    "groupby": lambda bag: bag.groupby(lambda x: x, shuffle="tasks").pluck(1).map(len),
}


def nans_for_gaps(part):
    import numpy as np

    return [each if isinstance(each, str) else np.nan for each in part]


@pytest.mark.parametrize("count", COUNTS)
@pytest.mark.parametrize(
    "other",
    [
        "b",
        pytest.param(
            None, marks=pytest.mark.xfail(strict=True, reason="each NaN loads as its own")
        ),
    ],
)
def test_missing_values_are_counted_as_on_one_machine(client, count, other):
    names = dd.from_pandas(pd.Series(["a", other] * 20), npartitions=4)
    counted = COUNTS[count](names.to_bag().map_partitions(nans_for_gaps))
    here = sorted(counted.compute(scheduler="sync"))
    assert len(here) == 2
    assert sorted(counted.compute(scheduler=client.get)) == here
