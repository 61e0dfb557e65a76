"""Collections that are built apart and computed together, and data that is unlike its `meta`."""

import random

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from .test_differential import SEEDS, check, describe_frame

SHOPS = pd.CategoricalDtype([f"shop {number}" for number in range(300)])


@pytest.mark.parametrize("seed", SEEDS)
def test_graphs_that_share_a_shuffle(seed):
    def build():
        pick, n = random.Random(seed), np.arange(60)
        count = pick.randint(3, 6)
        left = dd.from_pandas(pd.DataFrame({"k": n * 7 % 11, "x": n}, index=500 + n), count)
        right = dd.from_pandas(pd.DataFrame({"k": n[:11], "y": -n[:11]}), 3)
        options = {"how": pick.choice(["inner", "left"]), "broadcast": False}
        merges = [
            left.merge(right[["y"]], left_on="k", right_index=True, **options),
            left.merge(right, on="k", **options),
        ]
        others = [
            left.shuffle("k"),
            left.shuffle("k").reset_index(drop=True),
            left.shuffle("k", ignore_index=True),
            left.sort_values("k"),
            left.sort_values("k").reset_index(drop=True),
            merges[0].partitions[1],
            merges[1][["y"]],
        ]
        chosen = merges + pick.sample(others, 3)
        pick.shuffle(chosen)
        return dask.delayed(lambda *frames: frames)(*chosen)

    check(build, lambda frames: list(map(describe_frame, frames)), all_hops=[1])


def sales(at, narrow):
    """A left merge with an empty group-by leaves codes of one byte."""
    n = np.arange(12) + 40 * at
    rows = pd.DataFrame({"k": n % 5, "shop": pd.Categorical.from_codes(n, dtype=SHOPS)})
    sizes = rows[: 0 if at in narrow else None].groupby(["k", "shop"], observed=True).size()
    return rows[["k"]].merge(sizes.reset_index()[["k", "shop"]], how="left")


@pytest.mark.parametrize("seed", SEEDS)
def test_codes_of_another_width_than_their_categories_imply(seed):
    pick = random.Random(seed)
    narrow = pick.sample(range(7), pick.randint(1, 4))
    meta, is_index = sales(pick.randrange(7), narrow)[:0], pick.random() < 0.3
    branch = pick.choice([2, None])

    def build():
        frame = dd.from_map(sales, range(6), args=[narrow], meta=meta, enforce_metadata=False)
        frame = frame.map_partitions(pd.DataFrame.set_index, "shop") if is_index else frame
        return frame.shuffle("k", max_branch=branch)

    check(build, describe_frame)
