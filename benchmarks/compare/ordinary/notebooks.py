"""Further ordinary jobs, of the kinds that data scientists post."""

from __future__ import annotations

from copy import deepcopy
from difflib import SequenceMatcher
from typing import Any

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
from dask.delayed import delayed
from scipy import ndimage
from sklearn.datasets import make_classification
from sklearn.linear_model import SGDClassifier
from sklearn.tree import DecisionTreeClassifier

from benchmarks.compare.ordinary.frames import CITIES, Sales
from benchmarks.compare.ordinary.job import LIBRARIES, OrdinaryJob, compute
from slackwater.bench.workload import Client

IMPORTS = (__name__, *LIBRARIES)


class Cohorts(Sales):
    """How many of each week's new users return in each later week."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        sales = dd.read_parquet(self.folder, columns=["time", "user"])
        visits = sales.assign(week=sales.time.dt.dayofyear // 7)[["user", "week"]].drop_duplicates()
        first = visits.groupby("user").week.min().rename("cohort").reset_index()
        counts = visits.merge(first, on="user").groupby(["cohort", "week"]).user.nunique()
        return [counts.compute().sort_index()]


class Outliers(Sales):
    """Gaps are filled, and amounts are compared with their rolling mean."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        amounts = dd.read_parquet(self.folder).set_index("time", sorted=True).amount.ffill()
        window = amounts.rolling("1h")
        scores = (amounts - window.mean()) / window.std()
        return list(compute((scores > 3).sum(), scores.nlargest(20), amounts.diff().abs().mean()))


class Means(OrdinaryJob):
    """Ten rounds of k-means on a persisted array."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        rows = 100 + self.scaled(25_000)
        random = da.random.default_rng(self.size.seed)
        points = random.normal(size=(24 * rows, 16), chunks=(rows, 16)).persist()
        centres = points[:8].compute()
        for _ in range(10):
            nearest = ((centres**2).sum(axis=1) - 2 * points @ centres.T).argmin(axis=1)
            centres = np.stack(compute(*(points[nearest == k].mean(axis=0) for k in range(8))))
        return [centres]


class Cells(OrdinaryJob):
    """Frames from a microscope are stacked and smoothed, and their bright spots counted."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        def frame(seed: int) -> Any:
            return np.random.default_rng(seed).integers(0, 4096, (512, 512), np.uint16)

        frames = [delayed(frame)(self.size.seed + n) for n in range(self.scaled(200))]
        stack = da.stack([da.from_delayed(each, (512, 512), np.uint16) for each in frames])
        smooth = (stack - stack.mean(axis=0)).map_blocks(ndimage.gaussian_filter, (0, 2, 2))
        masks = (smooth > 2 * smooth.std()).to_delayed().ravel()
        return list(compute(*(delayed(ndimage.label)(each)[1] for each in masks)))


class Duplicates(OrdinaryJob):
    """Names are grouped by postcode, and compared in pairs."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        def pairs(group: tuple[int, list[dict[str, Any]]]) -> list[tuple[str, str]]:
            names = sorted(each["name"] for each in group[1])
            return [(one, other) for at, one in enumerate(names) for other in names[:at]]

        count = self.scaled(60_000)
        numbers = self.rng(0).integers(0, count // 3, (count, 2)).tolist()
        people = [{"postcode": code, "name": f"{name:x} Smith"} for code, name in numbers]
        groups = db.from_sequence(people, npartitions=16).groupby(lambda each: each["postcode"])
        scores = (
            groups.map(pairs).flatten().starmap(lambda *two: SequenceMatcher(None, *two).ratio())
        )
        return [sorted(scores.map(round, 1).frequencies().compute())]


class Online(OrdinaryJob):
    """A model learns from one batch after another, and is scored along the way."""

    imports = IMPORTS

    def script(self) -> list[Any]:
        def batch(seed: int) -> Any:
            rows = np.random.default_rng(seed).normal(size=(5_000, 50))
            return rows, rows[:, :5].sum(axis=1) > 0

        def learn(model: Any, data: Any) -> Any:
            return deepcopy(model).partial_fit(*data, classes=[False, True])

        test, *batches = (delayed(batch)(n) for n in range(1 + self.scaled(60)))
        scores = []
        for alpha in 1e-5, 1e-4, 1e-3, 1e-2:
            model = SGDClassifier(alpha=alpha, random_state=0)
            for each in batches:
                model = delayed(learn)(model, each)
                scores.append(model.score(test[0], test[1]))
        return list(compute(*scores))


class WithFutures(OrdinaryJob):
    imports = IMPORTS
    client: Client | None = None

    def run(self, client: Client) -> str:
        self.client = client
        return super().run(client)

    def for_each(self, function: Any, items: Any, *shared: Any) -> list[Any]:
        if self.client is None:
            return [function(each, *shared) for each in items]
        futures = [self.client.submit(function, each, *shared) for each in items]
        return [each.result() for each in futures]


class Trends(WithFutures):
    """A loop submits a fit for each city, and passes the whole frame every time."""

    def script(self) -> list[Any]:
        def trend(city: str, sales: pd.DataFrame) -> Any:
            days = sales[sales.city == city].groupby("day").amount.sum()
            return np.polyfit(days.index, days, 2)

        rng, rows = self.rng(0), 60_000
        columns = {"day": rng.integers(0, 90, rows), "amount": rng.gamma(2, 20, rows)}
        sales = pd.DataFrame({"city": rng.choice(CITIES, rows), **columns})
        return self.for_each(trend, CITIES[: self.scaled(300)].tolist(), sales)


class Selection(WithFutures):
    """Features are chosen one at a time, by trying each on scattered data."""

    def script(self) -> list[Any]:
        def score(columns: list[int], rows: Any, labels: Any) -> float:
            tree = DecisionTreeClassifier(max_depth=4, random_state=0)
            tree.fit(rows[::2, columns], labels[::2])
            return float(tree.score(rows[1::2, columns], labels[1::2]))

        data = list(make_classification(100 + self.scaled(10_000), 50, random_state=self.size.seed))
        data = self.client.scatter(data) if self.client else data
        chosen: list[int] = []
        for _ in range(self.scaled(8)):
            tries = [[*chosen, each] for each in range(50) if each not in chosen]
            chosen = tries[np.argmax(self.for_each(score, tries, *data))]
        return [chosen]
