"""Jobs on dask.bag and dask.delayed, whose results are plain Python objects."""

from __future__ import annotations

import json
import random
import re
from itertools import accumulate
from typing import Any

import dask.bag as db
import numpy as np
from dask.delayed import delayed
from numpy.typing import NDArray

from benchmarks.compare.realistic.job import CollectionJob

VOCABULARY = 20_000
REVIEWS_A_FILE = 2_500


class ObjectJob(CollectionJob):
    imports = (__name__,)


class Text(ObjectJob):
    """JSON reviews are parsed and kept, their words counted, and each scored by those counts."""

    def compute(self) -> bytes:
        files = self.for_each_node(8)
        lines = db.range(files, npartitions=files).map(read_reviews, self.size.seed).flatten()
        reviews = lines.map(json.loads).map(tokenise).persist()
        counts = reviews.pluck("words").flatten().frequencies()
        table = delayed(dict)(counts.to_delayed()[0])
        by_stars = reviews.map(count_rare_words, table).frequencies()
        return json.dumps(sorted(by_stars.compute())).encode()


class HeavyTail(ObjectJob):
    """Simulations whose time and size follow a power law: most are tiny, a few are 24 MiB."""

    def compute(self) -> bytes:
        rng = random.Random(self.size.seed)
        histograms = []
        for run in range(self.for_each_node(200)):
            steps = min(3_000_000, int(40_000 * rng.paretovariate(1.1)))
            path = delayed(simulate)(self.size.seed, run, steps)
            histograms.append(delayed(np.add)(delayed(levels)(path), delayed(drawdowns)(path)))
        while len(histograms) > 1:
            histograms = [
                delayed(sum)(histograms[at : at + 10]) for at in range(0, len(histograms), 10)
            ]
        return bytes(histograms[0].compute().tobytes())


def read_reviews(file: int, seed: int) -> list[str]:
    rng = random.Random(f"{seed}-{file}")
    words = [f"Word{rank:x}" for rank in range(VOCABULARY)]
    popularity = list(accumulate(1 / (rank + 1) for rank in range(VOCABULARY)))
    return [
        json.dumps(
            {
                "stars": rng.randint(1, 5),
                "text": " ".join(rng.choices(words, cum_weights=popularity, k=rng.randint(5, 75))),
            }
        )
        for _ in range(REVIEWS_A_FILE)
    ]


def tokenise(review: dict[str, Any]) -> dict[str, Any]:
    return {"stars": review["stars"], "words": re.findall(r"\w+", review["text"].lower())}


def count_rare_words(review: dict[str, Any], counts: dict[str, int]) -> tuple[int, int]:
    return review["stars"], sum(1000 * counts[word] < counts["word0"] for word in review["words"])


def simulate(seed: int, run: int, steps: int) -> NDArray[np.float64]:
    moves = np.random.default_rng([seed, run]).standard_t(3, steps)
    return np.cumsum(moves, out=moves)


def levels(path: NDArray[np.float64]) -> NDArray[np.int64]:
    return np.histogram(path, bins=64, range=(-2_000, 2_000))[0]


def drawdowns(path: NDArray[np.float64]) -> NDArray[np.int64]:
    return levels(np.maximum.accumulate(path) - path)
