"""Jobs in which every byte must cross the network once. `keep_mib` is the input for each node.

Each answer is a sum that ignores the order of rows, so its reference needs little memory.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd

from benchmarks.compare.floors import Divisible
from slackwater.bench.kernels import SUMMARY_WORDS, Words, noise, scramble, total_of
from slackwater.bench.workload import Client, Size, Workload, digest, total_over
from slackwater.config.limits import MIB

WORDS_A_MIB = MIB // 8
SALE_COLUMNS = ("customer", "cents", "product", "time")
SALES_A_CUSTOMER = 8


class Exchange(Workload):
    default_size = Size(nodes=8, slots=4, cap_mib=2048, part_mib=32, keep_mib=2560)
    imports = (__name__,)

    @property
    def parts(self) -> int:
        return max(2, self.scaled(self.size.nodes * self.size.keep_mib / self.size.part_mib))

    @property
    def rows(self) -> int:
        """Of a partition of sales."""
        return self.size.part_mib * WORDS_A_MIB // len(SALE_COLUMNS)


class Join(Exchange, Divisible):
    """Sales are joined to customers who are too many to send to every worker."""

    @property
    def customer_parts(self) -> int:
        return max(2, self.parts // SALES_A_CUSTOMER)

    def sales(self, part: int) -> pd.DataFrame:
        return read_sales(part, self.size.seed, self.rows, self.rows * self.customer_parts)

    def keyed(self, table: Any) -> Any:
        """Either side, as it is joined."""
        return table

    def run(self, client: Client) -> str:
        sales = dd.from_map(self.sales, range(self.parts), meta=read_sales(0, 0, 0, 1))
        customers = dd.from_map(
            read_customers, range(self.customer_parts), args=[self.rows], meta=read_customers(0, 0)
        )
        with dask.config.set(scheduler=client.get):
            joined = self.keyed(sales).merge(self.keyed(customers), on="customer", broadcast=False)
            totals = joined.map_partitions(by_region, meta=("total", "uint64")).compute()
        return digest(total_of(totals.to_numpy().reshape(-1, SUMMARY_WORDS)).tobytes())

    def reference(self) -> str:
        def totals(part: int) -> Words:
            sales = self.sales(part)
            found: Words = by_region(sales.assign(**_details(sales.customer.to_numpy()))).to_numpy()
            return found

        return digest(total_over(self.parts, totals).tobytes())

    def one_part(self) -> Callable[[int], object]:
        """Pandas joins a partition of sales to as many customers as a shuffle would bring it."""
        customers = self.rows * self.customer_parts // self.parts

        def work(part: int) -> None:
            sales = read_sales(part, self.size.seed, self.rows, customers)
            by_region(sales.merge(read_customers(0, customers), on="customer"))

        return work


class Transpose(Exchange, Divisible):
    """An array stored by time is rechunked into whole series. Every block feeds every other."""

    def run(self, client: Client) -> str:
        rows, empty = self.size.part_mib, np.empty((0, 0), np.uint64)
        chunks = (rows,) * self.parts, (WORDS_A_MIB,)
        steps = da.map_blocks(read_steps, self.size.seed, rows, chunks=chunks, meta=empty)
        with dask.config.set(scheduler=client.get):
            series = steps.rechunk((-1, max(WORDS_A_MIB // self.parts, 1)))
            sums = series.map_blocks(_weighed_block, chunks=(1, series.chunks[1]), meta=empty)
            return digest(sums.compute().tobytes())

    def reference(self) -> str:
        rows = self.size.part_mib

        def sums(part: int) -> Words:
            return _weighed(read_steps(self.size.seed, rows, (part, 0)), first_row=part * rows)

        return digest(total_over(self.parts, sums).tobytes())

    def one_part(self) -> Callable[[int], object]:
        return lambda part: _weighed(read_steps(self.size.seed, self.size.part_mib, (part, 0)), 0)


def read_sales(part: int, seed: int, rows: int, customers: int) -> pd.DataFrame:
    words = noise(8 * len(SALE_COLUMNS) * rows, seed, 5, part).reshape(len(SALE_COLUMNS), -1)
    words[0] %= np.uint64(customers)
    return pd.DataFrame(dict(zip(SALE_COLUMNS, words[:, :rows], strict=True)))


def read_customers(part: int, rows: int) -> pd.DataFrame:
    customer = np.arange(part * rows, (part + 1) * rows, dtype=np.uint64)
    return pd.DataFrame({"customer": customer, **_details(customer)})


def _details(customer: Words) -> dict[str, Words]:
    rate = scramble(customer + np.uint64(1))
    return {"rate": rate, "region": rate % np.uint64(SUMMARY_WORDS)}


def by_region(joined: pd.DataFrame) -> Any:
    totals = np.zeros(SUMMARY_WORDS, np.uint64)
    due = joined["cents"] * joined["rate"] + (joined["product"] ^ joined["time"])
    np.add.at(totals, joined["region"].to_numpy().astype(np.intp), due.to_numpy())
    return pd.Series(totals, name="total")


def read_steps(seed: int, rows: int, block_id: tuple[int, int] = (0, 0)) -> Words:
    return noise(rows * MIB, seed, 6, block_id[0]).reshape(rows, -1)


def _weighed(block: Words, first_row: int) -> Words:
    """Each column's sum, in which a word counts by its row, so that rows out of place show."""
    weights = scramble(np.arange(first_row + 1, first_row + 1 + len(block), dtype=np.uint64))
    sums: Words = np.einsum("r,rc->c", weights | np.uint64(1), block)
    return sums


def _weighed_block(block: Words) -> Words:
    return _weighed(block, 0)[None]
