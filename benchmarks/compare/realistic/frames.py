"""Jobs on dask.dataframe. Sums are of whole numbers, so no shuffle's row order can change them."""

from __future__ import annotations

import math

import dask.dataframe as dd
import numpy as np
import pandas as pd

from benchmarks.compare.realistic.job import CollectionJob

ROWS = 250_000  # in a partition
COUNTRIES = [f"country-{number:02}" for number in range(40)]


class FrameJob(CollectionJob):
    imports = (__name__,)


class SkewedJoin(FrameJob):
    """Orders joined to customers by a shuffle. One customer has a partition's worth of orders."""

    def compute(self) -> bytes:
        parts, seed = self.for_each_node(6), self.size.seed
        customer_parts = max(2, parts // 3)
        orders = dd.from_map(
            read_orders,
            range(parts),
            seed=seed,
            customers=customer_parts * ROWS // 2,
            top_share=min(0.2, 1 / parts),
        )
        customers = dd.from_map(read_customers, range(customer_parts), seed=seed)
        joined = orders.merge(customers, on="customer")
        joined["due"] = joined.cents * joined.quantity * (100 - joined.discount) // 100
        return as_bytes(joined.groupby("region").due.agg(["sum", "count", "max"]).compute())


class GroupBy(FrameJob):
    """Page views grouped by text and a million visitors, then summed up by country."""

    def compute(self) -> bytes:
        parts = self.for_each_node(12)
        views = dd.from_map(read_views, range(parts), seed=self.size.seed, visitors=parts * 5_000)
        visitors = (
            views[views.milliseconds > 50]
            .groupby(["country", "visitor"])
            .agg({"milliseconds": "sum", "depth": "max"}, split_out=max(2, parts // 2))
            .reset_index()
        )
        by_country = visitors.groupby("country").agg(
            {"visitor": "count", "milliseconds": "max", "depth": "sum"}
        )
        return as_bytes(by_country.compute())


class Sort(FrameJob):
    """Trades put in time order with `set_index`, then a rolling window over them."""

    def compute(self) -> bytes:
        parts = self.for_each_node(6)
        trades = dd.from_map(read_trades, range(parts), seed=self.size.seed, parts=parts)
        trades = trades.set_index("time", upsample=10)  # or partitions are far from even
        trades["below_peak"] = trades.price.rolling(50, min_periods=1).max() - trades.price
        return as_bytes(trades.groupby("venue").below_peak.agg(["sum", "count"]).compute())


def read_orders(part: int, seed: int, customers: int, top_share: float) -> pd.DataFrame:
    rng = np.random.default_rng([seed, 1, part])
    skew = math.log(customers) / -math.log(top_share)  # gives customer 0 that share
    return pd.DataFrame(
        {
            "customer": (customers * rng.random(ROWS) ** skew).astype(np.int64),
            "cents": rng.integers(100, 50_000, ROWS),
            "quantity": rng.integers(1, 10, ROWS, dtype=np.int32),
        }
    )


def read_customers(part: int, seed: int) -> pd.DataFrame:
    rng, rows = np.random.default_rng([seed, 2, part]), ROWS // 2
    return pd.DataFrame(
        {
            "customer": np.arange(part * rows, (part + 1) * rows),
            "region": rng.integers(0, 500, rows, dtype=np.int32),
            "discount": rng.integers(0, 30, rows, dtype=np.int32),
        }
    )


def read_views(part: int, seed: int, visitors: int) -> pd.DataFrame:
    rng = np.random.default_rng([seed, 3, part])
    visitor = (visitors * rng.random(ROWS) ** 4).astype(np.int64)
    return pd.DataFrame(
        {
            "visitor": visitor,
            "country": pd.array(COUNTRIES, dtype="string[pyarrow]").take(visitor % len(COUNTRIES)),
            "milliseconds": rng.lognormal(7, 1.5, ROWS).astype(np.int64),
            "depth": rng.integers(0, 100, ROWS, dtype=np.int32),
        }
    )


def read_trades(part: int, seed: int, parts: int) -> pd.DataFrame:
    rng = np.random.default_rng([seed, 4, part])
    return pd.DataFrame(
        {
            "time": rng.permutation(ROWS) * parts + part,  # no ties, whose order would be open
            "price": rng.integers(9_000, 11_000, ROWS),
            "venue": rng.integers(0, 20, ROWS, dtype=np.int32),
        }
    )


def as_bytes(frame: pd.DataFrame) -> bytes:
    """Labels, types and values. CSV writes floats with every digit that tells them apart."""
    return f"{frame.dtypes}\n{frame.sort_index().to_csv()}".encode()
