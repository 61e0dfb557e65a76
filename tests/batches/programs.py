"""Random tables and programs, whose work in batches is compared with Dask's own."""

import math
import os
from collections import Counter

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.batches import pipeline, sizes, spool, stored
from slackwater.serialization import deserialize, serialize
from tests.exchange import kinds, test_differential
from tests.exchange.test_skew import describe

ROUNDS = int(os.environ.get("BATCH_ROUNDS", 1))


def rows(pick, count, kind="float", start=0):
    """`a` is integers, `u` and `v` floats, `t` text and `x` of the given kind. `k` is a key."""
    rng = np.random.default_rng(pick.getrandbits(32))
    keys = np.where(rng.random(count) < 0.5, 3, rng.integers(0, 12, count))
    columns = {
        "k": np.sort(keys) if pick.random() < 0.25 else keys,
        "a": rng.integers(0, 100, count),
        "u": rng.normal(size=count),
        "v": np.where(rng.random(count) < pick.choice([0, 0.01, 0.3]), np.nan, rng.random(count)),
        "t": pd.array([f"w{each} x{each % 3}" for each in rng.integers(0, 40, count)], "str"),
        "x": kinds.column(kind, rng.integers(0, 60, count)),
    }
    return pd.DataFrame(columns).set_axis(pd.RangeIndex(start, start + count))


def from_frames(pick, frames):
    label = f"table-{pick.getrandbits(64)}"
    return dd.from_map(
        lambda at: frames[at].copy(), range(len(frames)), meta=frames[0][:0], label=label
    )


PRICES = pd.DataFrame({"k": np.arange(30) % 6, "price": np.sqrt(np.arange(30)), "n": range(30)})
STEPS = {
    "filter": lambda f: f[f.a > 30],
    "rare": lambda f: f[f.u * f.a > 170],
    "none": lambda f: f[f.u + f.a > 1000],
    "dropna": lambda f: f.dropna(subset=["v"]),
    "assign": lambda f: f.assign(u=f.u * f.a, w=f.v / 3),
    "length": lambda f: f.assign(a=f.t.str.len() + f.a),
    "types vary": lambda f: f.assign(u=f.a.where(f.a != 7)),
    "scalar": lambda f: f.assign(u=f.u - f.u.max()),
    "renumber": lambda f: f.reset_index(drop=True),
    "labels": lambda f: f.reset_index()[list(f.columns)],
    "words": lambda f: f.assign(t=f.t.str.split()).explode("t"),
    "join": lambda f: f.merge(PRICES, on="k", suffixes=("", "2"))[[*f.columns[:6], "price"]],
    "left join": lambda f: f.merge(PRICES[["k", "n"]], "left", on="k", suffixes=("2", "")),
    "function": lambda f: f.map_partitions(lambda part: part.iloc[::-1]),
}
ENDS = {
    "all": lambda f: f,
    "some": lambda f: f[["x", "v", "u"]],
    "one": lambda f: f.x,
    "sum": lambda f: (f.u * f.a).sum(),
    "sums": lambda f: f[["u", "a", "v"]].sum(),
    "across": lambda f: f[["u", "v"]].sum(axis=1),
    "mean": lambda f: f.v.mean(),
    "length": lambda f: dd.dask_expr.new_collection(dd.dask_expr._reductions.Len(f.expr)),
    "groups": lambda f: f.groupby("k")[["u", "v"]].sum(),
    "by text": lambda f: f.groupby("t").agg({"u": ["mean", "std"], "a": "max"}),
    "by series": lambda f: f.groupby(f.a % 3).u.mean(),
    "counts": lambda f: f.t.value_counts(split_out=1),
}


def program(pick):
    names, end = pick.sample(list(STEPS), pick.randint(0, 3)), pick.choice(list(ENDS))
    print(names, end)

    def run(frame):
        for name in names:
            frame = STEPS[name](frame)
        return ENDS[end](frame)

    return run


def check(monkeypatch, pick, build, cap=None, batch=1 / 4, hops=1, may_unfuse=True):
    """Returns how many times each class of source was run to its end, or of part stored."""
    cap, ended = cap or pick.choice([15_000, 30_000, 60_000]), Counter()
    spooled = pipeline._Pass.spooled

    def counted(run, *args):
        found = spooled(run, *args)
        ended[type(run._source).__name__] += 1
        return found

    def as_loaded(rows, *_):
        part = stored.to_store(rows)
        ended[type(part).__name__] += 1
        return deserialize(memoryview(bytearray().join(serialize(part).parts)))

    monkeypatch.setattr(stored, "INLINE_BYTES", 0)
    monkeypatch.setattr(pipeline, "as_part", as_loaded)
    monkeypatch.setattr(sizes, "memory_limit", lambda: cap)
    monkeypatch.setattr(sizes, "BATCH", batch)
    monkeypatch.setattr(sizes, "BUCKET", 1.0)  # with fewer pieces, which would take long
    monkeypatch.setattr(pipeline._Pass, "spooled", counted)
    monkeypatch.setattr(spool, "SLOW_SECONDS", 0 if hash(pick.getstate()[1]) % 2 else math.inf)
    if pick.random() < 0.7 and may_unfuse:  # as when it is computed, and not persisted
        monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    test_differential.check(build, describe, all_hops=[hops])
    return ended


def seeds(count):
    return pytest.mark.parametrize("seed", range(count * ROUNDS))
