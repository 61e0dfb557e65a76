"""A reduction's tree gives one machine's answer, whatever follows it or shares its graph."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

PARTS = 4


def reviews(day, products):
    texts = [f"day{day} product{each} {'x' * 4000}" for each in range(products)]
    return pd.DataFrame({"product": np.arange(products), "review": texts})


def visits(day, rows=2_000_000):
    users = np.random.default_rng(day).integers(0, 50 * rows, rows)
    return pd.DataFrame({"user": users, "x": 1.0})


@pytest.mark.parametrize("products", [3, 3_000])
def test_the_text_that_a_reduction_gives_is_split(client, products):
    with client.as_current():
        frame = dd.from_map(reviews, range(PARTS), args=[products], meta=reviews(0, 1)[:0])
        words = frame.groupby("product").review.head(1).str.split().str.len().compute()
    assert len(words) == products
    assert (words == 3).all()


def test_a_graph_that_was_built_with_no_client_shares_a_large_tree(client):
    frame = dd.from_map(visits, range(PARTS), meta=visits(0, 1)[:0])
    totals = frame.groupby("user").x.sum(split_every=2, split_out=1)
    users = np.concatenate([visits(day).user for day in range(PARTS)])
    with dask.config.set(scheduler="sync"):
        count = dask.delayed(len)(totals.to_delayed()[0])
    with client.as_current():
        most = totals.max().optimize()
        graph = dict(count.dask) | dict(most.dask)  # `dask.compute` may merge them either way
        found, _ = client.get(graph, [count.key, *most.__dask_keys__()])
    assert found == len(pd.unique(users))
