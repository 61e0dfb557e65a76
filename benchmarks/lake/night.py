"""The night as a user writes it, its input, and the answer to expect."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd

KEPT = ["at", "shopper", "store", "count", "minutes", "paid", "profit"]
SHOPPERS = 200_000


def night(storage: dict[str, Any], mark: Callable[[str], None]) -> list[float]:
    import dask
    import dask.dataframe as dd

    visits = dd.read_parquet("s3://lake/visits", storage_options=storage)
    articles = dd.read_parquet("s3://lake/articles", storage_options=storage)
    mark("listed")
    rows = visits[visits.state != "cancelled"].merge(articles, on="article", how="left")
    rows = rows.assign(paid=rows.cents * rows["count"])[KEPT].persist()
    mark("persist returned")
    sums = {"paid": ("paid", "sum"), "times": ("paid", "count"), "minutes": ("minutes", "sum")}
    by_shopper = rows.groupby("shopper").agg(**sums, split_out=8)
    products = [dask.delayed(normal_equations)(each) for each in by_shopper.to_delayed()]
    model = dask.delayed(solve)(products).compute()
    mark("fitted")
    scores = rows.map_partitions(score, model)
    scores.to_parquet("s3://out/scores", storage_options=storage, write_index=False)
    mark("written")
    return model


def normal_equations(shoppers: pd.DataFrame) -> np.ndarray:
    """In Python's integers, so that the order of adding can't show."""
    columns = shoppers[["times", "minutes", "paid"]].to_numpy().astype(object)
    return columns.T @ columns


def solve(products: list[np.ndarray]) -> list[float]:
    (a, b, p), (_, d, q), _ = sum(products)
    return [(p * d - b * q) / (a * d - b * b), (a * q - b * p) / (a * d - b * b)]


def worth(column: Callable[[str], Any], model: list[float]) -> Any:
    """Of any system's columns."""
    fitted = column("count") * model[0] + column("minutes") * model[1]
    return fitted + column("paid") * column("profit")


def score(rows: pd.DataFrame, model: list[float]) -> pd.DataFrame:
    worths = worth(rows.get, model)
    return rows[KEPT[:3]].assign(score=(worths / (abs(worths) + 5000)).astype("float32"))


def articles(count: int) -> pd.DataFrame:
    random = np.random.default_rng(0)
    columns = {
        "article": random.permutation(count) * 1009 + 7,
        "cents": random.integers(50, 20_000, count),
        "profit": random.random(count),
        "shelf": random.integers(0, 500, count),
        "supplier": random.integers(0, 2**40, count),
    }
    return pd.DataFrame(columns)


def visits(number: int, usual_rows: int, article_count: int) -> pd.DataFrame:
    """Files differ threefold in length, and a few articles and shoppers are in most rows."""
    random = np.random.default_rng([1, number])
    rows = int(usual_rows * random.uniform(0.5, 1.5))

    def words(choices: list[str]) -> Any:
        return pd.array(choices, dtype="string[pyarrow]").take(random.choice(len(choices), rows))

    columns = {
        "at": pd.to_datetime(np.sort(random.integers(0, 86_400_000_000, rows)), unit="us"),
        "shopper": (SHOPPERS * random.random(rows) ** 2).astype("int64"),
        "article": (article_count * random.random(rows) ** 4).astype("int64") * 1009 + 7,
        "count": random.integers(1, 6, rows),
        "minutes": random.geometric(0.03, rows),
        "receipt": random.integers(0, 2**62, rows),
        "store": words([f"store {each}" for each in range(300)]),
        "state": words(["done"] * 9 + ["cancelled"]),
    }
    return pd.DataFrame(columns)


def kept_rows(path: str, indexed_articles: pd.DataFrame) -> pd.DataFrame:
    rows = pd.read_parquet(path, columns=[*KEPT[:5], "article", "state"], use_threads=False)
    rows = rows[rows.state != "cancelled"]
    places = indexed_articles.index.get_indexer(rows.article)
    cents, profit = (indexed_articles[name].to_numpy()[places] for name in ("cents", "profit"))
    return rows.assign(paid=cents * rows["count"], profit=profit)[KEPT]


def totals(rows: pd.DataFrame) -> np.ndarray:
    weights = None, rows.minutes, rows.paid
    return np.column_stack([np.bincount(rows.shopper, each, SHOPPERS) for each in weights])


def model_of(all_totals: np.ndarray) -> list[float]:
    shoppers = pd.DataFrame(all_totals.astype("int64"), columns=["times", "minutes", "paid"])
    return solve([normal_equations(shoppers)])


def least_seconds(path: str, indexed_articles: pd.DataFrame) -> float:
    """Of one core, for all of a file's work: the same libraries, with nothing stored or sent."""
    began = time.thread_time()
    totals(rows := kept_rows(path, indexed_articles))
    score(rows, [1.0, 1.0]).to_parquet(index=False)
    return time.thread_time() - began


def checksum(scores: pd.DataFrame) -> int:
    """Of the rows' bits, in any order."""
    codes, stores = pd.factorize(scores.store)
    rows = scores.assign(store=pd.util.hash_array(np.asarray(stores, dtype=object))[codes])
    return int(pd.util.hash_pandas_object(rows, index=False).to_numpy().sum())
