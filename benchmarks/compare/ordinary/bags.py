"""Ordinary jobs on Python objects: bags and delayed calls."""

from __future__ import annotations

import json
import random
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime, timedelta
from operator import add
from pathlib import Path
from typing import Any, NamedTuple

import dask.bag as db
import numpy as np
import pandas as pd
from dask.delayed import delayed

from benchmarks.compare.ordinary.job import LIBRARIES, OrdinaryJob, compute


class ObjectJob(OrdinaryJob):
    imports = (__name__, *LIBRARIES)


class JsonEvents(ObjectJob):
    """Nested JSON lines are filtered, counted, and flattened into a frame."""

    files = 40

    def write(self, stem: Path, number: int) -> None:
        events = (
            {
                "type": ("push", "fork", "star")[n % 3],
                "actor": {"id": n, "login": f"user{n}"},
                "commits": [{"sha": f"{n * k:x}", "lines": n % 97 + k} for k in range(n % 4)],
            }
            for n in (self.rng(number).zipf(1.3, self.scaled(8_000)) % 5_000).tolist()
        )
        stem.with_suffix(".json").write_text("\n".join(map(json.dumps, events)))

    def script(self) -> list[Any]:
        events = db.read_text(f"{self.folder}/*.json").map(json.loads)
        pushes = events.filter(lambda e: e["type"] == "push")
        top = pushes.map(lambda e: e["actor"]["login"]).frequencies().topk(10, key=1).pluck(1)
        rows = events.map(
            lambda e: {"type": e["type"], "lines": sum(c["lines"] for c in e["commits"])}
        )
        frame = rows.to_dataframe(meta={"type": str, "lines": int})
        counts, lines = compute(top, frame.groupby("type").lines.sum())
        return [counts, lines.sort_index()]


class WebLogs(ObjectJob):
    """Log lines become named tuples with times, which are kept and asked three questions."""

    files = 24

    def write(self, stem: Path, number: int) -> None:
        start = datetime(2024, 3, 1, number)
        lines = (
            f"10.0.{n % 40}.{n % 251} [{start + timedelta(seconds=n % 3600)}] "
            f"GET /item/{n % 900} {404 if n % 17 == 0 else 200} {n % 5000}"
            for n in self.rng(number).integers(0, 10**6, self.scaled(15_000)).tolist()
        )
        stem.with_suffix(".log").write_text("\n".join(lines))

    def script(self) -> list[Any]:
        class Hit(NamedTuple):
            host: str
            time: datetime
            path: str
            status: int
            size: int

        def parse(line: str) -> Hit:
            host, time, path, status, size = re.findall(pattern, line)[0]
            return Hit(host, datetime.fromisoformat(time), path, int(status), int(size))

        pattern = re.compile(r"(\S+) \[(.*?)\] GET (\S+) (\d+) (\d+)")
        hits = db.read_text(f"{self.folder}/*.log").map(parse).persist()
        by_hour = hits.foldby(lambda h: h.time.hour, lambda n, h: n + h.size, 0, add, 0)
        return [
            hits.filter(lambda h: h.status == 404).count().compute(),
            hits.map(lambda h: h.host).distinct().count().compute(),
            sorted(by_hour.compute()),
        ]


class Documents(ObjectJob):
    files = 60

    def write(self, stem: Path, number: int) -> None:
        ranks = self.rng(number).zipf(1.2, (self.scaled(800), 60)) % 30_000
        lines = (" ".join(f"w{rank:x}" for rank in line) for line in ranks.tolist())
        stem.with_suffix(".txt").write_text("\n".join(lines))


class Bigrams(Documents):
    """A `Counter` of word pairs for each file, added up in a tree."""

    def script(self) -> list[Any]:
        def count(path: Path) -> Counter[Any]:
            words = path.read_text().split()
            return Counter(zip(words, words[1:], strict=False))  # noqa: RUF007

        def merge(counters: list[Counter[Any]]) -> Counter[Any]:
            total: Counter[Any] = Counter()
            for each in counters:
                total.update(each)
            return total

        counts = [delayed(count)(path) for path in sorted(self.folder.iterdir())]
        while len(counts) > 1:
            counts = [delayed(merge)(counts[at : at + 8]) for at in range(0, len(counts), 8)]
        return [[number for _, number in counts[0].most_common(20).compute()]]


class InvertedIndex(Documents):
    """Each file gets a dict of sets, which several searches take."""

    files = 24

    def script(self) -> list[Any]:
        def index(path: Path) -> dict[str, set[int]]:
            found = defaultdict(set)
            for number, line in enumerate(path.read_text().splitlines()):
                for word in line.split():
                    found[word].add(number)
            return dict(found)

        def search(found: dict[str, set[int]], words: list[str]) -> int:
            return len(set.intersection(*(found.get(word, set()) for word in words)))

        indexes = [delayed(index)(path) for path in sorted(self.folder.iterdir())]
        queries = [[f"w{n:x}", f"w{n + 7:x}"] for n in range(1, 6)]
        totals = [delayed(sum)([delayed(search)(i, words) for i in indexes]) for words in queries]
        return list(compute(*totals))


class Baskets(ObjectJob):
    """Orders are nested dataclasses, which a bag groups by customer."""

    def script(self) -> list[Any]:
        @dataclass
        class Line:
            product: str
            price: float

        @dataclass
        class Order:
            customer: int
            lines: list[Line]

        def load(day: int) -> list[Order]:
            draw = random.Random(f"{seed}-{day}").randrange
            return [
                Order(draw(3_000), [Line(f"p{draw(500)}", draw(400) / 4) for _ in range(draw(5))])
                for _ in range(count)
            ]

        seed, count = self.size.seed, self.scaled(6_000)
        orders = db.from_sequence(range(16), npartitions=16).map(load).flatten()
        spent = orders.groupby(lambda order: order.customer, shuffle="tasks").starmap(
            lambda _, own: sum(line.price for order in own for line in order.lines)
        )
        return [spent.topk(20).compute()]


class Bootstrap(ObjectJob):
    """Many short calls on one small frame, each of which returns a dict of NumPy numbers."""

    def script(self) -> list[Any]:
        def resample(trial: pd.DataFrame, seed: int) -> dict[str, Any]:
            means = trial.sample(frac=1, replace=True, random_state=seed).groupby("arm").y.mean()
            return {"seed": seed, "lift": means["b"] - means["a"], "base": means["a"]}

        rng = self.rng(0)
        arms = rng.choice(["a", "b"], 5_000)
        trial = delayed(pd.DataFrame({"arm": arms, "y": rng.random(len(arms))}))
        rows = compute(*(delayed(resample)(trial, n) for n in range(self.scaled(1_000))))
        return [pd.DataFrame(rows).quantile([0.025, 0.5, 0.975])]


class Backtests(ObjectJob):
    """Each ticker's small frame goes through a few delayed steps."""

    def script(self) -> list[Any]:
        def prices(ticker: int) -> pd.DataFrame:
            moves = np.random.default_rng([seed, ticker]).normal(0, 0.01, 2_500)
            days = pd.date_range("2015-01-01", periods=len(moves))
            return pd.DataFrame({"ticker": f"T{ticker}", "close": np.exp(moves.cumsum())}, days)

        def trade(frame: pd.DataFrame, window: int) -> pd.Series:
            is_held = frame.close > frame.close.rolling(window).mean()
            return frame.close.pct_change() * is_held.shift(fill_value=False)

        def best(returns: list[pd.Series]) -> pd.Series:
            both = pd.concat(returns, axis=1)
            return both.groupby(both.index.year).sum().max(axis=1)

        seed = self.size.seed
        frames = map(delayed(prices), range(self.scaled(200)))
        years = [delayed(best)([delayed(trade)(f, w) for w in (10, 50, 200)]) for f in frames]
        return [delayed(pd.concat)(years, axis=1).mean(axis=1).compute()]
