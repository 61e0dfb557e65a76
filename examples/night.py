"""The job of docs/tutorial.md: finds the sales for which an odd amount was paid."""

import sys

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from sklearn.linear_model import LinearRegression

from slackwater import Client, wait


def add_prices(sales, products):
    return sales.join(products, on="product")


def features(sales):
    return np.log(sales[["price", "quantity"]])


def fit(sample):
    return LinearRegression().fit(features(sample), np.log(sample["paid"]))


def odd_ones(sales, model):
    expected = np.exp(model.predict(features(sales)))
    return sales[sales["paid"] > 3 * expected]


def main(folder):
    sales = dd.read_parquet(f"{folder}/sales")
    products = dask.delayed(pd.read_parquet)(f"{folder}/products.parquet")
    columns = {**sales.dtypes, "price": float}

    priced = sales.map_partitions(add_prices, products, meta=columns).persist(job_name="price")
    wait(priced)

    model = dask.delayed(fit)(priced.sample(frac=0.001, random_state=0))
    odd = priced.map_partitions(odd_ones, model, meta=columns)
    odd.to_parquet(f"{folder}/odd", overwrite=True, compute_kwargs={"job_name": "score"})

    found = pd.read_parquet(f"{folder}/odd")
    print(f"{len(found):,} odd sales, for {found['paid'].sum():,.2f} in all")


if __name__ == "__main__":
    with Client():
        main(sys.argv[1])
