"""Jobs over files and lookup tables, for which the cluster takes shortcuts.

References are computed as in `tables`. The tasks here are pickled by value.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path
from random import Random
from typing import Any

import cloudpickle
import dask.dataframe as dd
import numpy as np
import pandas as pd

from faults.jobs import Answer, Job
from faults.tables import KEYS, compare, describe_frame, random_frame

cloudpickle.register_pickle_by_value(sys.modules[__name__])

S3_FAULTS = (503, "cut", "mute")
S3_FAULT_SHARE = 0.03  # of requests; s3fs gives one up after five failures


def _prices(_: int, is_unordered: bool) -> Any:
    keys = np.random.default_rng(None if is_unordered else 0).permutation(KEYS)
    return pd.DataFrame({"key": keys, "name": pd.array([f"wörd{k}" for k in keys]), "price": -keys})


def lookups(job: Job) -> Answer:
    """Each use of a table of one partition takes its shared index."""

    def build(random: Random, _: str | None) -> Any:
        rows, table = random_frame(random), dd.from_map(_prices, [0], args=[False])
        how, use = random.choice(("inner", "left")), random.choice(("key", "word", "isin", "map"))
        if use == "isin":
            return rows[rows.key.isin(random.sample(range(KEYS), 5000))]
        if use == "map":
            mapper = dict.fromkeys(random.sample(range(KEYS), 5000), 0.5)
            return rows.assign(share=rows.key.map(mapper, meta=("key", "f8")))
        return rows.merge(table, how, left_on=use, right_on={"word": "name"}.get(use, use))

    return compare(job, build, describe_frame)


def unordered_lookups(job: Job) -> Answer:
    """The table's rows come in another order in every run, so an old index would pick wrong ones.

    Their order does not show in the answer, which is delivered in one piece.
    """

    def run(scheduler: Any) -> str:
        rows, table = random_frame(Random(job.seed)), dd.from_map(_prices, [0], args=[True])
        merged = rows.merge(table, "left", "key")
        return str((merged.key + merged.price).abs().sum().compute(scheduler=scheduler))

    return run(job.client.get), lambda: run("sync")


def _noise(index: int, seed: int, rows: int) -> Any:
    values = np.random.default_rng([seed, index]).integers(1 << 62, size=(rows, 3))
    return pd.DataFrame(values, columns=["a", "b", "c"])


@contextlib.contextmanager
def _place(job: Job) -> Iterator[tuple[str, dict[str, Any] | None]]:
    """An S3 that fails now and then. It is on loopback, so routed runs have a folder instead."""
    if not job.address.startswith("127."):
        yield str(Path(job.folder, job.name)), None
        return
    with import_module("tests.objects.store").Store() as store:
        random = Random(job.seed)
        store.fault = lambda _: (
            random.choice(S3_FAULTS) if random.random() < S3_FAULT_SHARE else None
        )
        yield f"s3://bucket/{job.name}", store.options


def round_trip(job: Job) -> Answer:
    """Writes files that take several parts and ranges, and reads some of their columns."""
    rows, columns = job.random.choice((1000, 400_000)), job.random.choice((None, ["c", "a"]))
    made = dd.from_map(_noise, range(job.nodes), args=[job.seed, rows], meta=_noise(0, 0, 0))
    with _place(job) as (path, options):
        made.to_parquet(path, storage_options=options, compute=False).compute(
            scheduler=job.client.get
        )
        read = dd.read_parquet(path, columns, storage_options=options)
        found = read.compute(scheduler=job.client.get)

    def reference() -> str:
        return describe_frame(made[columns or list(made.columns)].compute(scheduler="sync"))

    return describe_frame(found), reference
