"""Ordinary jobs on arrays, sparse matrices and models."""

from __future__ import annotations

from typing import Any

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
from dask.delayed import delayed
from scipy import sparse
from sklearn.compose import make_column_transformer
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier
from sklearn.feature_extraction.text import HashingVectorizer
from sklearn.model_selection import train_test_split
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OrdinalEncoder, StandardScaler

from benchmarks.compare.ordinary.bags import Documents
from benchmarks.compare.ordinary.frames import CITIES, Sales
from benchmarks.compare.ordinary.job import LIBRARIES, OrdinaryJob, compute

IMPORTS = (__name__, *LIBRARIES)


class SparseText(Documents):
    """Documents are hashed into sparse matrices, and weighted by their words' rarity."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        texts = db.read_text(f"{self.folder}/*.txt").to_delayed()
        hasher = HashingVectorizer(n_features=2**16, alternate_sign=False)
        counts = [delayed(hasher.transform)(each) for each in texts]
        seen = delayed(sum)([each.getnnz(axis=0) for each in counts])
        weights = delayed(lambda seen: sparse.diags(1 / np.log(2 + seen)))(seen)
        whole = delayed(sparse.vstack)([each @ weights for each in counts]).compute()
        return [whole.nnz, whole.sum()]


class GridSearch(OrdinaryJob):
    imports = IMPORTS

    def script(self) -> list[Any]:
        def fit(split: list[Any], depth: int, leaf: int) -> Any:
            options = {"max_depth": depth, "min_samples_leaf": leaf, "random_state": 0}
            return RandomForestClassifier(30, **options).fit(split[0], split[2])

        data = make_classification(50 + self.scaled(2_000), random_state=self.size.seed)
        scores = []
        for fold in range(3):
            split = delayed(train_test_split)(*data, random_state=fold)
            for model in (delayed(fit)(split, d, n) for d in (3, 6, 12) for n in (1, 5, 20)):
                scores += [model.score(split[0], split[2]), model.score(split[1], split[3])]
        return list(compute(*scores))


class Predict(Sales):
    """A pipeline that was fitted in the script scores each partition."""

    imports = IMPORTS
    files, rows = 40, 20_000

    def script(self) -> list[Any]:
        sample = self.week(0).dropna().head(2_000)
        columns = make_column_transformer(
            (OrdinalEncoder(categories=[CITIES.tolist()]), ["city"]), (StandardScaler(), ["amount"])
        )
        model = make_pipeline(columns, RandomForestClassifier(20, max_depth=10, random_state=0))
        model.fit(sample, sample.user % 2)
        sales = dd.read_parquet(self.folder).dropna()
        scores = sales.map_partitions(
            lambda part: pd.Series(model.predict_proba(part)[:, 1], part.index), meta=("p", float)
        )
        return [scores.mean().compute()]


class Components(OrdinaryJob):
    """The singular values of a tall array that has been standardised."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        rows = 100 + self.scaled(10_000)
        cells = da.random.default_rng(self.size.seed).normal(
            size=(40 * rows, 60), chunks=(rows, 60)
        )
        return [da.linalg.svd((cells - cells.mean(axis=0)) / cells.std(axis=0))[1].compute()]
