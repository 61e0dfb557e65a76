"""Shuffles of awkward tables: by range, by text, with skew, and into very many groups.

As in `exchanges`, each answer is a sum whose reference needs no shuffle.
"""

from __future__ import annotations

from typing import Any

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.compare.realistic.exchanges import SALE_COLUMNS, Exchange, Join, read_sales
from slackwater.bench.kernels import Words, scramble
from slackwater.bench.workload import Client, Size, digest, total_over

SIZE = Size(nodes=8, slots=4, cap_mib=2048, part_mib=32, keep_mib=1024)
MOST_GROUPS = 10_000_000
PARTS_AN_OUTPUT = 8  # of the group-by


class StringJoin(Join):
    """The join, on keys such as "customer-12345"."""

    default_size = SIZE
    imports = (__name__,)

    def keyed(self, table: Any) -> Any:
        return table.map_partitions(_with_text_keys, meta=_with_text_keys(table._meta))


class ZipfJoin(Join):
    """The join, where the k-th customer buys in proportion to 1 / (k + 100)."""

    default_size = SIZE
    imports = (__name__,)
    OFFSET = 100  # without it, one customer's rows would soon be more than a worker holds

    def sales(self, part: int) -> pd.DataFrame:
        sales, customers = super().sales(part), self.rows * self.customer_parts
        uniform = np.random.default_rng([self.size.seed, 8, part]).random(len(sales))
        ranks = self.OFFSET * ((1 + customers / self.OFFSET) ** uniform - 1)
        return sales.assign(customer=np.minimum(ranks.astype(np.uint64), customers - 1))


class LargeSort(Exchange):
    """Sales are sorted by time."""

    default_size = SIZE
    imports = (__name__,)

    def run(self, client: Client) -> str:
        shape = self.size.seed, self.rows, self.rows
        sales = dd.from_map(read_sales, range(self.parts), args=shape, meta=read_sales(0, 0, 0, 1))
        with dask.config.set(scheduler=client.get):
            meta = _sorted_part(sales._meta)
            parts = sales.sort_values("time").map_partitions(_sorted_part, meta=meta).compute()
        ends = parts[["first", "last"]].to_numpy().reshape(-1)
        in_order = bool(parts["in_order"].all() and (ends[:-1] <= ends[1:]).all())
        return digest(np.add.reduce(parts["total"].to_numpy()).tobytes(), bytes([in_order]))

    def reference(self) -> str:
        def total(part: int) -> Words:
            return _row_total(read_sales(part, self.size.seed, self.rows, self.rows))

        return digest(total_over(self.parts, total).tobytes(), bytes([True]))


class ManyGroups(Exchange):
    """Sales are summed for each of 10 million customers, or one for two rows if that is fewer."""

    default_size = SIZE
    imports = (__name__,)

    @property
    def groups(self) -> int:
        return min(MOST_GROUPS, self.parts * self.rows // 2)

    def run(self, client: Client) -> str:
        shape = self.size.seed, self.rows, self.groups
        sales = dd.from_map(read_sales, range(self.parts), args=shape, meta=read_sales(0, 0, 0, 1))
        with dask.config.set(scheduler=client.get):
            sums = sales.groupby("customer").sum(split_out=max(self.parts // PARTS_AN_OUTPUT, 2))
            totals = sums.map_partitions(_group_total, meta=("total", "uint64")).compute()
        return digest(np.add.reduce(totals.to_numpy()).tobytes())

    def reference(self) -> str:
        sums = np.zeros((len(SALE_COLUMNS), self.groups), np.uint64)
        for part in range(self.parts):
            sales = read_sales(part, self.size.seed, self.rows, self.groups)
            customers = sales["customer"].to_numpy().astype(np.intp)
            sums[0, customers] = sales["customer"].to_numpy()
            for column, name in zip(sums[1:], SALE_COLUMNS[1:], strict=True):
                np.add.at(column, customers, sales[name].to_numpy())
        return digest(_row_total(pd.DataFrame(sums.T, columns=SALE_COLUMNS)).tobytes())


def _with_text_keys(table: pd.DataFrame) -> pd.DataFrame:
    digits = pa.array(table["customer"].to_numpy()).cast(pa.string())
    keys = pc.binary_join_element_wise("customer-", digits, "")
    return table.assign(customer=pd.array(keys, dtype="string[pyarrow]"))


def _row_total(table: pd.DataFrame) -> Words:
    """One word, which changes if a value moves to another row. A row of zeros adds nothing."""
    mixed = np.zeros(len(table), np.uint64)
    for name in SALE_COLUMNS:
        mixed = scramble(mixed ^ table[name].to_numpy())
    total: Words = np.add.reduce(mixed, keepdims=True)
    return total


def _group_total(sums: pd.DataFrame) -> Any:
    return pd.Series(_row_total(sums.reset_index()), name="total")


def _sorted_part(part: pd.DataFrame) -> pd.DataFrame:
    """One row about a partition, or none if it is empty."""
    times = part["time"].to_numpy()
    found = {"first": times[:1], "last": times[-1:], "total": _row_total(part)[: len(times)]}
    return pd.DataFrame(found).assign(in_order=part["time"].is_monotonic_increasing)
