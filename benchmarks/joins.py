"""A night of shuffled joins over Parquet files, on integer and text keys, with too little memory.

    python -m benchmarks.joins FOLDER [--files 192] [--workers 4] [--slots 4] [--cap 2GiB]

FOLDER keeps the input for later runs. Each file is 1 million lines, or 90 MiB in memory.
"""

from __future__ import annotations

import argparse
import time
from pathlib import Path
from typing import Any

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from slackwater import Client, LocalCluster

ROWS = 1_000_000  # of a file
LINES_AN_ORDER, ORDERS_A_CUSTOMER, LINES_A_PRODUCT, REGIONS = 4, 3, 8, 50


def named(prefix: str, numbers: Any) -> Any:
    return prefix + pd.Series(numbers * 7919, dtype="int64[pyarrow]").astype("str")


def counts(files: int) -> dict[str, int]:
    orders = files // LINES_AN_ORDER
    others = {"customers": orders // ORDERS_A_CUSTOMER, "products": files // LINES_A_PRODUCT}
    return {name: max(each, 2) for name, each in ({"orders": orders} | others).items()}


def customer_of(order: Any, files: int) -> Any:
    return order * 2654435761 % (counts(files)["customers"] * ROWS)


def make(table: str, index: int, files: int) -> Any:
    """A row's facts follow from its key, so the expected answer needs no join."""
    random = np.random.default_rng([len(table), index])
    own = index * ROWS + random.permutation(ROWS)
    if table == "orders":
        customer = named("customer-", customer_of(own, files))
        return pd.DataFrame({"order": own, "customer": customer, "day": own % 365})
    if table == "customers":
        return pd.DataFrame({"customer": named("customer-", own), "region": own % REGIONS})
    if table == "products":
        return pd.DataFrame({"product": named("sku-", own), "price": own % 997})
    order = random.integers(0, counts(files)["orders"] * ROWS, ROWS)
    product = random.integers(0, counts(files)["products"] * ROWS, ROWS) >> random.integers(
        0, 4, ROWS
    )
    facts = {"units": random.integers(1, 9, ROWS), "trace": random.integers(0, 2**40, ROWS)}
    return pd.DataFrame({"order": order, "product": named("sku-", product), **facts}).assign(
        weight=random.random(ROWS), note=named("left at door ", random.integers(0, 500, ROWS))
    )


def write(folder: Path, table: str, index: int, files: int) -> Any:
    """Gives what the file adds to each region's total."""
    rows = make(table, index, files)
    rows.to_parquet(folder / table / f"{index:04}.parquet", index=False)
    if table != "lines":
        return np.zeros(REGIONS)
    price = rows["product"].str[4:].astype("int64[pyarrow]").to_numpy() // 7919 % 997
    return np.bincount(customer_of(rows.order, files) % REGIONS, price * rows.units, REGIONS)


def prepared(folder: Path, files: int) -> Any:
    if not (answer := folder / "expected.npy").exists():
        tables = counts(files) | {"lines": files}
        for table in tables:
            (folder / table).mkdir(parents=True, exist_ok=True)
        names = ((table, index) for table, count in tables.items() for index in range(count))
        writes = [dask.delayed(write)(folder, *each, files) for each in names]
        np.save(answer, sum(dask.compute(*writes, scheduler="threads")))
    return np.load(answer)


def night(folder: Path) -> None:
    lines, orders, customers, products = (
        dd.read_parquet(folder / each) for each in ("lines", "orders", "customers", "products")
    )
    rows = lines.merge(orders, on="order", broadcast=False)
    rows = rows.merge(products, on="product", how="left", broadcast=False)
    rows = rows.merge(customers, on="customer", broadcast=False)
    rows = rows.assign(cost=rows.price * rows.units)
    rows.to_parquet(folder / "sales", write_index=False, overwrite=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in {"files": 192, "workers": 4, "slots": 4, "cap": "2GiB"}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    expected = prepared(folder := options.folder.resolve() / str(options.files), options.files)
    shape = {"n_workers": options.workers, "threads_per_worker": options.slots}
    with (
        LocalCluster(**shape, memory_limit=options.cap, local_directory=folder) as cluster,
        Client(cluster) as client,
    ):
        began = time.perf_counter()
        night(folder)
        seconds = time.perf_counter() - began
        print(client.report())
        totals = dd.read_parquet(folder / "sales").groupby("region").cost.sum().compute()
        assert np.array_equal(totals.sort_index(), expected)
    print(f"{seconds:.2f} s in all")


if __name__ == "__main__":
    main()
