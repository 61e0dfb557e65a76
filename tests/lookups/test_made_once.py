"""A table of one partition is made once, whichever of Dask's calls builds the graph."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

import slackwater.graph  # noqa: F401
from slackwater.dask_compat.exchanges import declaring

PARTS = 6
made = []


def prices(products):
    made.append(len(products))
    return products.assign(price=products.k * 2)


def table():
    products = dd.from_pandas(pd.DataFrame({"k": np.arange(9)}), npartitions=1)
    return products.map_partitions(prices, meta={"k": "i8", "price": "i8"})


def sales():
    return dd.from_map(lambda at: pd.DataFrame({"k": np.arange(12) + at}), range(PARTS))


USES = {
    "merge": lambda: sales().merge(table(), "left", on="k").assign(one=1),
    "table first": lambda: table().merge(sales(), on="k"),
    "two merges": lambda: sales().merge(t := table(), on="k").merge(t[t.k > 2], on="k"),
    "isin": lambda: (rows := sales())[rows.k.isin(table().price)],
    "map": lambda: sales().k.map(table().price, meta=("k", "f8")).to_frame(),
    "shuffled": lambda: sales().merge(table(), on="k").shuffle("k").merge(table(), on="price"),
}
CALLS = {
    "persist": lambda frame: frame.persist().compute(),
    "to_delayed": lambda frame: pd.concat(dask.compute(*frame.to_delayed())),
    "fused twice": lambda frame: frame.optimize().copy().optimize().compute(),
}


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("use", USES)
def test_the_table_is_made_once(use, call):
    with dask.config.set({"dataframe.shuffle.method": "tasks"}, scheduler="sync"):
        expected = CALLS[call](USES[use]())
        made.clear()
        with declaring():
            result = CALLS[call](USES[use]())
    pd.testing.assert_frame_equal(result, expected)
    assert made == [9]
