"""Jobs that move every row: joins, sorts, group-bys and rechunks.

Each runs with the cluster's default method. Its reference is Dask's "tasks" method in this process,
once the clients have closed, and row order counts. The tasks here are pickled by value.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import math
import operator
import sys
import time
from collections.abc import Callable
from itertools import pairwise
from random import Random
from typing import Any

import cloudpickle
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
from dask._expr import Expr

from benchmarks.compare.realistic.exchanges import Join, Transpose
from faults.jobs import Answer, Job, digest_of
from slackwater.bench.workload import Size, digest
from slackwater.graph import exchanges, grids

cloudpickle.register_pickle_by_value(sys.modules[__name__])

Build = Callable[[Random, str | None], Any]  # a collection, given its shuffle method
PARTITIONS = (3, 8, 20, 40)  # past 32, Dask's own shuffle takes two stages
KEYS = 50_000


def _unlock_properties(kind: Any) -> None:
    """Before Python 3.12 each cached property has a lock, on which two clients can deadlock."""
    for each in vars(kind).values():
        if isinstance(each, functools.cached_property):
            vars(each)["lock"] = contextlib.nullcontext()
    for subclass in kind.__subclasses__():
        _unlock_properties(subclass)


_unlock_properties(Expr)


def _rows(index: int, seed: int, most: int, skewed: bool) -> Any:
    random = np.random.default_rng([seed, index])
    count = int(random.integers(most + 1)) if random.random() < 0.85 else 0
    keys = random.zipf(1.3, count) % KEYS if skewed else random.integers(KEYS, size=count)
    return pd.DataFrame(
        {
            "key": keys,
            "word": pd.array(
                [f"wörd{key}" if key % 50 else None for key in keys], "string[pyarrow]"
            ),
            "kind": pd.Categorical.from_codes(keys % 4 - 1, ["a", "b", "c"]),
            "count": pd.arrays.IntegerArray(random.integers(99, size=count), keys % 9 == 0),
            "value": random.random(count),
            "time": pd.to_datetime(random.integers(10**9, size=count), unit="s", utc=True),
        }
    )


def random_frame(random: Random, skewed: bool | None = None) -> Any:
    parts, seed = random.choice(PARTITIONS), random.getrandbits(31)
    skewed = random.random() < 0.3 if skewed is None else skewed
    arguments = [seed, random.choice((20_000, 300_000)) // parts, skewed]
    return dd.from_map(_rows, range(parts), args=arguments, meta=_rows(0, seed, 0, skewed))


def describe_frame(frame: Any) -> str:
    rows = pd.util.hash_pandas_object(frame).to_numpy()
    return digest(repr((dict(frame.dtypes), frame.index.dtype)).encode(), rows.tobytes())


def describe_array(array: Any) -> str:
    return digest(repr((array.dtype, array.shape)).encode(), array.tobytes())


def compare(job: Job, build: Build, describe: Callable[[Any], str]) -> Answer:
    persisted = job.random.random() < 0.3  # in both runs, since Dask then sorts ties differently

    def run(method: str | None, scheduler: Any) -> str:
        collection = build(Random(job.seed), method)
        if persisted:
            collection = collection.persist(scheduler=scheduler)
        return describe(collection.compute(scheduler=scheduler))

    return run(None, job.client.get), lambda: run("tasks", "sync")


def join(job: Job) -> Answer:
    def build(random: Random, method: str | None) -> Any:
        left, right = random_frame(random), random_frame(random, skewed=False)
        on, how = random.choice(("key", "key", "word")), random.choice(("inner", "left", "outer"))
        right = right[right.word.notnull() & (right.value < 0.3)]
        return left.merge(right, how, on, shuffle_method=method, broadcast=False)

    return compare(job, build, describe_frame)


def sort(job: Job) -> Answer:
    """Samples its input through the default client, so only that client may run it."""

    def build(random: Random, method: str | None) -> Any:
        frame, column = random_frame(random), random.choice(("key", "value", "time"))
        if random.random() < 0.5:
            return frame.set_index(column, shuffle_method=method)
        return frame.sort_values(column, ascending=random.random() < 0.5, shuffle_method=method)

    return compare(job, build, describe_frame)


def shuffle(job: Job) -> Answer:
    def build(random: Random, method: str | None) -> Any:
        on = random.choice(("key", "word", "kind", ["count", "key"]))
        parts = random.choice((None, *PARTITIONS))
        return random_frame(random).shuffle(on, npartitions=parts, shuffle_method=method)

    return compare(job, build, describe_frame)


def group_by(job: Job) -> Answer:
    def build(random: Random, method: str | None) -> Any:
        frame = random_frame(random)
        options = {"split_out": random.choice(PARTITIONS), "shuffle_method": method}
        if random.random() < 0.5:
            return frame.drop_duplicates("key", **options)
        return frame.groupby("key").agg({"value": "sum", "count": "max"}, **options)

    return compare(job, build, describe_frame)


def rechunk(job: Job) -> Answer:
    def uneven(random: Random, length: int, count: int) -> tuple[int, ...]:
        cuts = sorted(random.sample(range(1, length), count - 1))
        return tuple(end - start for start, end in pairwise([0, *cuts, length]))

    def build(random: Random, method: str | None) -> Any:
        shape = random.randint(200, 1500), random.randint(200, 1500), random.choice((1, 3))
        before = uneven(random, shape[0], random.choice(PARTITIONS)), -1, -1
        after = -1, uneven(random, shape[1], random.choice(PARTITIONS)), random.choice((1, -1))
        array = da.random.default_rng(random.getrandbits(31)).random(shape, chunks=before)
        return array.astype(random.choice(("f8", "f4"))).rechunk(after, method=method).cumsum(0)

    return compare(job, build, describe_array)


def _running_total(block: Any, seconds: float) -> Any:
    time.sleep(seconds)
    return block.cumsum(0)


def chained_rechunks(job: Job) -> Answer:
    """Two exchanges in a row, which spill, and last for several losses."""

    def build(random: Random, method: str | None) -> Any:
        pace = 0.0 if method else 0.2
        generator = da.random.default_rng(random.getrandbits(31))
        array = generator.integers(1 << 62, size=(128, 4096, 128), chunks=(1, -1, -1))
        for chunks in (-1, 32, -1), (1, -1, -1):
            array = array.map_blocks(_running_total, pace, meta=array._meta)
            array = array.rechunk(chunks, method=method)
        return (array * array).sum(axis=(1, 2))

    return compare(job, build, describe_array)


def spilling_exchange(job: Job) -> Answer:
    """A join or a rechunk of more than the workers have room for. Only for the default client."""
    size = Size(job.nodes, job.seed, part_mib=job.random.choice((8, 16)), keep_mib=700)
    workload = job.random.choice((Join, Transpose))(size)
    return workload.run(job.client), workload.reference


def take_two_hops() -> None:
    """Has this process plan its exchanges as large ones, for a small and a wide cluster in turn."""
    members = itertools.cycle([1, 2])

    def grid_for(sources: int, outputs: int, survey: grids.Survey) -> grids.Grid | None:
        if min(sources, outputs) <= 2:
            return None
        return grids.Grid(math.isqrt(outputs), max(survey()[0], 1), next(members))

    vars(exchanges)["grid_for"] = grid_for


def _records(index: int, seed: int) -> list[tuple[int, str]]:
    random = Random(f"{seed}-{index}")
    return [(random.randrange(300), f"{index}-{n}") for n in range(random.choice((0, 50, 2000)))]


def bag_groups(job: Job) -> Answer:
    def build(random: Random, method: str | None) -> Any:
        parts = db.from_sequence(range(random.choice(PARTITIONS)), partition_size=1)
        records = parts.map(_records, job.seed).flatten()
        return records.groupby(operator.itemgetter(0), shuffle=method)

    return compare(job, build, digest_of)
