"""What the queries share: their tables, and how an answer is checked."""

from __future__ import annotations

import math
from abc import abstractmethod
from pathlib import Path
from typing import Any

import dask
import dask.dataframe as dd
import msgspec
import pandas as pd

from benchmarks.compare.tpch import data
from slackwater.bench.workload import Client, Connect, Size, Workload

Frame = Any  # of dask.dataframe, whose methods have no annotations
Column = Any
TOLERANCE = 1e-9  # sums of floats depend on the order of rows, which shuffles don't agree on


class Query(Workload):
    """`scale` is TPC-H's scale factor. The data is made only once."""

    default_size = Size(nodes=8, slots=4, cap_mib=2048, scale=20)
    imports = (__name__, "pyarrow.dataset")

    @property
    def folder(self) -> Path:
        return Path(self.size.data, f"tpch-{self.size.scale:g}")

    @abstractmethod
    def rows(self) -> pd.DataFrame:
        """Computes the answer on Dask's default scheduler."""

    def read(self, table: str) -> Frame:
        return dd.read_parquet(self.folder / table)

    def nations_of(self, region: str) -> Frame:
        regions = self.read("region")
        return join(self.read("nation"), regions[regions.r_name == region], "regionkey")

    def nation(self, *names: str) -> Frame:
        nations = self.read("nation")
        return nations[nations.n_name.isin(names)]

    def prepare(self, connect: Connect) -> None:
        data.make(self.folder, self.size.scale)

    def run(self, client: Client) -> str:
        with dask.config.set(scheduler=client.get):
            return self._answer()

    def reference(self) -> str:
        data.make(self.folder, self.size.scale)
        with dask.config.set({"scheduler": "threads", "dataframe.shuffle.method": "tasks"}):
            return self._answer()

    def agrees(self, answer: str, expected: str) -> bool:
        cells, wanted = msgspec.json.decode(answer), msgspec.json.decode(expected)
        return len(cells) == len(wanted) and all(map(_is_close, cells, wanted))

    def _answer(self) -> str:
        rows = self.rows()
        cells = [*rows.columns, *(cell for name in rows for cell in rows[name].tolist())]
        return msgspec.json.encode(cells, enc_hook=str).decode()


def join(left: Frame, right: Frame, key: str, how: str = "inner") -> Frame:
    """On each side's first column that ends in `key`: "orderkey" joins o_orderkey to l_orderkey."""
    one, other = (next(c for c in side.columns if c.endswith(f"_{key}")) for side in (left, right))
    return left.merge(right, left_on=one, right_on=other, how=how)


def within(dates: Column, start: str, months: int) -> Column:
    first = pd.Timestamp(start)
    return (dates >= first) & (dates < first + pd.DateOffset(months=months))


def revenue(items: Frame) -> Column:
    return items.l_extendedprice * (1 - items.l_discount)


def ordered(rows: Frame, *columns: str, limit: int | None = None) -> pd.DataFrame:
    """Computes rows in order of these columns. A leading minus puts the largest first."""
    names = [each.removeprefix("-") for each in columns]
    ascending = [not each.startswith("-") for each in columns]

    def first(part: pd.DataFrame) -> pd.DataFrame:
        return part.sort_values(names, ascending=ascending).iloc[:limit]

    return first((rows.map_partitions(first) if limit else rows).compute())


def one_value(name: str, value: Any) -> pd.DataFrame:
    return pd.DataFrame({name: [float(value.compute())]})


def _is_close(cell: object, wanted: object) -> bool:
    if isinstance(cell, float) and isinstance(wanted, float):
        return math.isclose(cell, wanted, rel_tol=TOLERANCE)
    return cell == wanted
