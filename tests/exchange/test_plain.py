"""A local scheduler runs exchanges on a client that has no native library."""

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

import slackwater.graph  # noqa: F401  (it makes the changes to Dask)
from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange import native, steps
from slackwater.exchange.declaring import Meeting


def declared(make):
    with declaring():
        made = make()
    assert any(isinstance(task, Meeting) for task in made.dask.values())
    return made


def computed_both_ways(collection, monkeypatch):
    """Its value off Linux, where each block of an exchange has the bytes that it has here."""
    divide, runs = steps.divide, []

    def recording(*arguments):
        runs[-1].append((block := divide(*arguments)).tobytes())
        return block

    monkeypatch.setattr(steps, "divide", recording)
    for is_linux in True, False:
        monkeypatch.setattr(native, "IS_LINUX", is_linux)
        runs.append([])
        value = collection.compute(scheduler="sync")
    assert runs[0] and sorted(runs[0]) == sorted(runs[1])
    return value


@pytest.mark.parametrize("seed", range(12))
def test_a_rechunk_needs_no_native_library(seed, monkeypatch):
    random = np.random.default_rng(seed)
    whole = random.integers(0, 99, (*random.integers(20, 30, 2), 3))
    whole = whole.astype(["i1", "f8", "U3", "O", "M8[s]", ">i4"][seed % 6])[:: (-1) ** (seed // 6)]
    source = da.from_array(whole, chunks=(2, -1, -1), asarray=False)
    if seed == 7:
        source, whole = da.ma.masked_less(source, 9), np.ma.masked_less(whole, 9)
    widths = (0, 1, *[2] * 9, whole.shape[1] - 19)
    threshold = 1000 if seed > 5 else None  # one step of Dask's, or several
    array = declared(lambda: source.rechunk((-1, widths, -1), threshold=threshold))
    found = computed_both_ways(array, monkeypatch)
    assert found.dtype == source.compute(scheduler="sync").dtype
    assert found.tolist() == whole.tolist()


def test_a_bags_groups_need_none(monkeypatch):
    bag = db.range(60, 6).filter(lambda n: not 10 <= n < 20)
    wanted = bag.groupby(str, shuffle="tasks").compute(scheduler="sync")
    assert computed_both_ways(declared(lambda: bag.groupby(str)), monkeypatch) == wanted


@pytest.mark.xfail(
    strict=True, raises=NotImplementedError, reason="journal/bugs/laptop-refuses-a-planned-frame.md"
)
def test_a_frame_that_is_already_planned_needs_none(monkeypatch):
    frame = dd.from_pandas(pd.DataFrame({"key": np.arange(400) % 37}), 8)
    array = declared(lambda: frame.shuffle("key").to_dask_array())
    monkeypatch.setattr(native, "IS_LINUX", False)
    assert array.sum().compute(scheduler="sync") == frame.key.sum().compute(scheduler="sync")
