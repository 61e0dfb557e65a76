"""Writes the input of docs/tutorial.md: a table of products, and Parquet files of sales.

    python examples/make_sales.py FOLDER [FILES] [ROWS_PER_FILE]

One sale in 10,000 has a misplaced decimal point, for examples/night.py to find.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

PRODUCTS = 1_000_000
MISTAKE_EVERY = 10_000


def make_products() -> pd.DataFrame:
    random = np.random.default_rng(0)
    codes = pd.Index(random.permutation(PRODUCTS), name="product")
    return pd.DataFrame({"price": random.uniform(1, 200, PRODUCTS).round(2)}, index=codes)


def make_sales(products: pd.DataFrame, file: int, rows: int) -> pd.DataFrame:
    random = np.random.default_rng([1, file])
    sale = np.arange(file * rows, (file + 1) * rows)
    sold = products.iloc[random.integers(PRODUCTS, size=rows)]
    quantity = random.integers(1, 20, size=rows)
    paid = sold["price"].to_numpy() * quantity**0.9 * random.uniform(0.8, 1, rows)
    paid[sale % MISTAKE_EVERY == 0] *= 10
    columns = {"sale": sale, "product": sold.index, "quantity": quantity, "paid": paid.round(2)}
    return pd.DataFrame(columns)


def main(folder: Path, files: int = 128, rows: int = 500_000) -> None:
    (folder / "sales").mkdir(parents=True, exist_ok=True)
    products = make_products()
    products.to_parquet(folder / "products.parquet")
    for file in range(files):
        make_sales(products, file, rows).to_parquet(folder / "sales" / f"{file:04}.parquet")
    print(f"wrote {files * rows:,} sales to {folder}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
