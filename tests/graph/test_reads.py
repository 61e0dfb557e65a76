"""Files are filtered before they are joined into a partition, and the frame is the same."""

import random

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat import reads
from slackwater.graph import DASK_CONFIG

FILES = 9


@pytest.fixture(autouse=True)
def settings():
    with dask.config.set(DASK_CONFIG):
        yield


def part(number, uneven):
    rng = np.random.default_rng(number)
    rows = 0 if uneven and number == 4 else 40
    frame = pd.DataFrame({f"unused{column}": np.zeros(rows) for column in range(30)})
    frame["x"], frame["n"] = rng.random(rows), pd.array(rng.integers(0, 9, rows), "int64")
    frame["word"] = pd.array(rng.choice(["ant", "bee", "cat"], rows), "string")
    frame["kind"] = pd.Categorical(rng.choice(list("abc" if number % 2 else "cd"), rows))
    frame["day"] = pd.Timestamp("2020-01-01") + pd.to_timedelta(rng.integers(0, 999, rows), "D")
    if uneven and number % 4 == 1:
        frame.loc[::7, "day"] = pd.NaT
    return frame


@pytest.fixture(scope="module", params=[False, True], ids=["even", "uneven"])
def folder(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("table")
    for number in range(FILES):
        part(number, request.param).to_parquet(folder / f"{number}.parquet")
    return folder


STEPS = [
    lambda rows: rows[rows.x > 0.3],
    lambda rows: rows[rows.x > 0.97],
    lambda rows: rows[rows.word.isin(["ant", "cat"]) | (rows.n == 3)],
    lambda rows: rows[~rows.word.str.startswith("b")],
    lambda rows: rows[rows.day.dt.year.between(2020, 2021)],
    lambda rows: rows[rows.kind != "c"],
    lambda rows: rows[rows.x > rows.x.mean()],
    lambda rows: rows[rows.x < dd.from_dict({"a": [0.5, 0.9]}, 2).a.max()],
    lambda rows: rows.assign(x=rows.x * (1 - rows.n)),
    lambda rows: rows.assign(n=rows.n.where(rows.x < 0.98) + 2**60),
    lambda rows: rows.assign(n=rows.day.dt.month),
    lambda rows: rows.assign(x=rows.x.cumsum()),
    lambda rows: rows.reset_index(drop=True),
]


@pytest.mark.parametrize("seed", range(25))
def test_random_pipelines_give_dasks_own_frame(machine, folder, seed):
    rng, rows = random.Random(seed), dd.read_parquet(folder)
    for step in rng.sample(STEPS, rng.randint(1, 3)):
        rows = step(rows)
    rows = rows[rng.choice(["x", ["x", "n"], ["word", "n", "day"], ["kind", "x"]])]
    ours, theirs = rows.compute(scheduler=machine.get), rows.compute(scheduler="sync")
    check = pd.testing.assert_frame_equal if rows.ndim == 2 else pd.testing.assert_series_equal
    check(ours, theirs, check_exact=True)


def test_only_rows_that_pass_are_joined(machine, folder, monkeypatch):
    joined, alike = [], reads._alike

    def watched(outcomes):
        joined.extend(pieces := alike(outcomes))
        return pieces

    monkeypatch.setattr(reads, "_alike", watched)
    rows = dd.read_parquet(folder)
    found = rows[(rows.x > 0.9) & (rows.n > 2)].n.compute(scheduler=machine.get)
    assert len(joined) == FILES and sum(map(len, joined)) == len(found) > 0


@pytest.mark.parametrize("seed", range(12))
def test_a_shuffle_takes_files_one_by_one_and_gives_dasks_own_frame(
    machine, folder, seed, monkeypatch
):
    monkeypatch.setattr(reads, "LEAST_APART", 0)
    rng, rows = random.Random(seed), dd.read_parquet(folder)
    for step in rng.sample(STEPS, seed % 3):
        rows = step(rows)
    rows = rows[["x", "n", "word"]]
    other = dd.from_dict({"n": range(9), "y": range(9)}, 5)
    with dask.config.set({"dataframe.shuffle.method": "tasks"}):
        if seed % 2:
            rows = rows.merge(other, on="n", broadcast=False)
        else:
            rows = rows.shuffle("word", ignore_index=seed % 4 == 0, npartitions=2 + seed % 3)
        ours, theirs = rows.compute(scheduler=machine.get), rows.compute(scheduler="sync")
    pd.testing.assert_frame_equal(ours, theirs, check_exact=True)
    assert seed % 3 or len(machine.tasks) > FILES
