"""NumPy's and pandas's missing value is one object, which a dict or a set finds by identity."""

import contextvars
import math
import pickle

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.serialization import in_former_way, serialize

COUNTS = {
    "frequencies": lambda bag: bag.frequencies().pluck(1),
    "distinct": lambda bag: bag.distinct().map(str),
    "groupby": lambda bag: bag.groupby(lambda x: x, shuffle="tasks").pluck(1).map(len),
}


def nans_for_gaps(part):
    return [each if isinstance(each, str) else np.nan for each in part]


@pytest.mark.parametrize("count", COUNTS)
@pytest.mark.parametrize("other", ["b", None])
def test_missing_values_are_counted_as_on_one_machine(client, count, other):
    names = dd.from_pandas(pd.Series(["a", other] * 20), npartitions=4)
    counted = COUNTS[count](names.to_bag().map_partitions(nans_for_gaps))
    here = sorted(counted.compute(scheduler="sync"))
    assert len(here) == 2
    assert sorted(counted.compute(scheduler=client.get)) == here


@pytest.mark.parametrize("nan", [np.nan, math.nan], ids=["numpy", "math"])
def test_it_is_one_object_however_it_travels(client, nan):
    def same(value):
        return value

    assert client.submit(same, nan, pure=False).result() is nan
    assert nan in client.submit(same, (1, nan), pure=False).result()
    assert nan in client.submit(same, {1, nan}, pure=False).result()
    assert client.submit(same, dict.fromkeys([*range(20_000), nan], 1), pure=False).result()[nan]


def test_a_task_of_an_old_state_folder_stores_it_as_before():
    context = contextvars.copy_context()
    context.run(in_former_way.set, True)
    for value in np.nan, [np.nan]:
        assert context.run(serialize, value).tobytes()[14:] == pickle.dumps(value, 5)
