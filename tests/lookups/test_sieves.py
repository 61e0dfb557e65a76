"""Sifting the large side of a merge changes none of its partitions."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.exchanges import files
from slackwater.dask_compat.lookups import sieves, sifting
from slackwater.exchange import sharing

from ..exchange.test_differential import SEEDS, check, describe_with_blocks, parts, random_frame
from ..exchange.test_files import write
from .test_against_pandas import KINDS, two_kinds

pytestmark = pytest.mark.skipif(not sifting.IS_EXACT, reason="nothing is sifted")


def describe(part):
    return describe_with_blocks(part), sharing.by_rows(part)


def with_key(frame, pick, key_kinds, spread):
    """Its type may vary from partition to partition."""
    seed = pick.getrandbits(32)

    def keyed(part, partition_info):
        rng = np.random.default_rng([seed, partition_info["number"]])
        key = pd.Series(KINDS[rng.choice(key_kinds)](rng.integers(0, spread, len(part))))
        return part.assign(key=key.array if key.dtype != object else key.to_numpy())

    return frame.map_partitions(
        keyed, meta=keyed(frame._meta, {"number": 0}), enforce_metadata=False
    )


def random_merge(pick):
    own, theirs = two_kinds(pick) if pick.random() < 0.6 else [pick.choice(["int", "str"])] * 2
    mixed = [own] * 5 + [theirs] * (pick.random() < 0.3)
    large = with_key(random_frame(pick, pick.choice([8, 9, 34])), pick, mixed, 60)
    small = with_key(random_frame(pick, 2), pick, [theirs], pick.choice([3, 20]))
    options = {"on": pick.choice(["key", "key", "k", ["key", "k"]]), "broadcast": False}
    if pick.random() < 0.6:
        return large.merge(small, pick.choice(["inner", "right", "leftsemi"]), **options)
    return small.merge(large, pick.choice(["inner", "left"]), **options)


@pytest.mark.parametrize("seed", SEEDS)
def test_merges_of_any_types(seed, monkeypatch):
    monkeypatch.setattr(sifting, "LEAST_UNSIFTED", 1)
    check(lambda: random_merge(random.Random(seed)), describe, all_hops=[1])


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize("kind", ["int", "string"])
def test_few_rows_are_sent_that_match_nothing(kind, fuse, monkeypatch):
    def keys(start, step, count):
        return pd.DataFrame({"k": KINDS[kind](np.arange(count) * step + start * 5 + 1)})

    def build():
        large = dd.from_map(keys, range(32), args=[5, 2000], meta=keys(0, 1, 0))
        small = dd.from_map(keys, [0, 1], args=[100, 100], meta=keys(0, 1, 0))
        return large.merge(small, on="k", broadcast=False).optimize(fuse)

    sent, sifted = [], sieves.sifted
    monkeypatch.setattr(sieves, "sifted", lambda *a: sent.append(len(kept := sifted(*a))) or kept)
    assert list(map(describe, parts(build, 1))) == list(map(describe, parts(build, 0)))
    assert [count < 400 for count in sorted(sent)] == [True] * 16 + [False] * 16


@pytest.mark.parametrize(("count", "is_made"), [(4, True), (5, False)])
def test_keys_that_would_not_fit_make_no_sieve(count, is_made, monkeypatch):
    """The client decides, or a sieve that is made again could pass other rows."""

    def keys(_):
        return pd.DataFrame({"k": np.arange(1000)})

    def build():
        large, small = (dd.from_map(keys, range(each)) for each in (32, count))
        return large.merge(small, on="k", broadcast=False)

    made, sieve_of = [], sieves.sieve_of
    monkeypatch.setattr(sifting, "LEAST_CAP", 100_000)
    monkeypatch.setattr(sieves, "sieve_of", lambda *a: made.append(sieve_of(*a)) or made[-1])
    parts(build, 1)
    assert [each is not None for each in made] == [is_made]


@pytest.mark.parametrize("seed", SEEDS[:6])
def test_files_are_sifted_one_by_one(seed, tmp_path, monkeypatch):
    pick, sent, sifted = random.Random(seed), [], sieves.sifted
    for name in "large", "small":
        (tmp_path / name).mkdir()
        write(tmp_path / name, pick, is_uneven=seed % 2)
    monkeypatch.setattr(files, "LEAST_APART", 0)
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    monkeypatch.setattr(sifting, "LEAST_UNSIFTED", 1)
    monkeypatch.setattr(sifting, "LEAST_RATIO", 0)
    monkeypatch.setattr(sieves, "sifted", lambda *a: sent.append(a[1]) or sifted(*a))

    def build():
        large = dd.read_parquet(tmp_path / "large")[["k", "x", "n"]]
        small = dd.read_parquet(tmp_path / "small")[["k", "y"]].partitions[:4]
        return large.merge(small[small.y > 0.7], on="k", broadcast=False)

    check(build, describe, all_hops=[1])
    assert len(sent) == len(list((tmp_path / "large").iterdir())) and any(sent)
