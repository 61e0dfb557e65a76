"""Ordinary jobs on dataframes, with text, dates and categories."""

from __future__ import annotations

from decimal import Decimal
from pathlib import Path
from typing import Any

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from benchmarks.compare.ordinary.job import LIBRARIES, OrdinaryJob, compute

CITIES = np.array([f"City of {n:03}" for n in range(300)])
USERS = 50_000


class Sales(OrdinaryJob):
    """A Parquet file for each week."""

    imports = (__name__, *LIBRARIES)
    files, rows = 16, 150_000

    def week(self, number: int) -> pd.DataFrame:
        rng, rows = self.rng(number), self.scaled(self.rows)
        seconds = np.sort(rng.integers(0, 7 * 86_400, rows)) + number * 7 * 86_400
        users = pd.Series(rng.zipf(1.1, rows) % USERS)
        return pd.DataFrame(
            {
                "time": pd.Timestamp("2024-01-01") + pd.to_timedelta(seconds, "s"),
                "user": users,
                "email": " User" + users.astype(str) + "@Shop" + (users % 30).astype(str) + ".org",
                "city": rng.choice(CITIES, rows),
                "amount": np.where(rng.random(rows) < 0.02, np.nan, rng.gamma(2, 20, rows)),
            }
        )

    def write(self, stem: Path, number: int) -> None:
        self.week(number).to_parquet(stem.with_suffix(".parquet"))


class SmallCsvs(Sales):
    files, rows = 400, 1_000

    def write(self, stem: Path, number: int) -> None:
        self.week(number).to_csv(stem.with_suffix(".csv"), index=False)

    def script(self) -> list[Any]:
        sales = dd.read_csv(f"{self.folder}/*.csv", parse_dates=["time"]).dropna()
        return [sales.groupby("city").amount.agg(["mean", "count"]).compute().sort_index()]


class CleanText(Sales):
    def script(self) -> list[Any]:
        sales = dd.read_parquet(self.folder)
        sales["email"] = sales.email.str.strip().str.lower()
        sales["domain"] = sales.email.str.extract(r"@(\w+)\.", expand=False)
        people = sales.drop_duplicates(["email", "city"])
        return [people.domain.value_counts().compute().sort_index()]


class Explore(Sales):
    """A notebook's first cells, on a persisted frame."""

    def script(self) -> list[Any]:
        sales = dd.read_parquet(self.folder).persist()
        return [
            len(sales),
            sales.head().amount,
            sales.isna().sum().compute(),
            sales.amount.std().compute(),
            sales.city.value_counts().compute().sort_index(),
            sales.email.nunique().compute(),
            sales.nlargest(5, "amount").compute().amount,
            sales.groupby(sales.time.dt.day_of_week).amount.mean().compute().sort_index(),
        ]


class Pivot(Sales):
    def script(self) -> list[Any]:
        sales = dd.read_parquet(self.folder)
        sales = sales.assign(day=sales.time.dt.day_name()).categorize(["city", "day"])
        table = sales.pivot_table(index="city", columns="day", values="amount").compute()
        return [table.rename(index=str, columns=str).loc[sorted(table.index), sorted(table)]]


class Resample(Sales):
    def script(self) -> list[Any]:
        amounts = dd.read_parquet(self.folder).set_index("time").amount
        busiest = amounts.rolling("1h").count().max()
        return list(compute(amounts.resample("1D").sum(), busiest))


class Enrich(Sales):
    """Two merges, of which one is on text."""

    def script(self) -> list[Any]:
        ids = np.arange(USERS)
        users = pd.DataFrame({"user": ids, "plan": np.array(["free", "pro", "team"])[ids % 3]})
        cities = pd.DataFrame({"city": CITIES, "region": [f"R{n % 9}" for n in range(300)]})
        sales = dd.read_parquet(self.folder).merge(dd.from_pandas(users, 4), on="user")
        totals = sales.merge(cities, on="city").groupby(["region", "plan"]).amount.sum()
        return [totals.compute().sort_index()]


class ApplyByGroup(Sales):
    rows = 60_000

    def script(self) -> list[Any]:
        def longest_lull(group: pd.DataFrame) -> float:
            return float(group.time.sort_values().diff().dt.total_seconds().max())

        by_city = dd.read_parquet(self.folder).groupby("city")
        return [by_city.apply(longest_lull, meta=("lull", float)).compute().sort_index()]


class Invoices(Sales):
    """Exact decimals and dates, as a database exports them."""

    files, rows = 12, 60_000

    def write(self, stem: Path, number: int) -> None:
        week = self.week(number).dropna()
        net = [Decimal(f"{each:.2f}") for each in week.amount]
        frame = pd.DataFrame({"day": week.time.dt.date, "net": net})
        frame.to_parquet(stem.with_suffix(".parquet"), index=False)

    def script(self) -> list[Any]:
        with dask.config.set({"dataframe.convert-string": False}):
            invoices = dd.read_parquet(self.folder)
            invoices["tax"] = invoices.net.map(lambda net: round(net / 5, 2), meta=("tax", object))
            invoices = invoices.persist()
            days = invoices.map_partitions(lambda p: p.groupby("day").tax.sum(), meta=("t", object))
            return [days.compute(), invoices.day.nunique().compute()]


class WideFeatures(Sales):
    """1,500 columns are filled and standardised."""

    rows = 1_500

    def write(self, stem: Path, number: int) -> None:
        cells = self.rng(number).normal(size=(self.scaled(self.rows), 1_500))
        frame = pd.DataFrame(np.where(cells > 2, np.nan, cells.round(2))).add_prefix("feature_")
        frame.to_parquet(stem.with_suffix(".parquet"))

    def script(self) -> list[Any]:
        features = dd.read_parquet(self.folder).fillna(0)
        return [((features - features.mean()) / features.std()).abs().max().compute()]
