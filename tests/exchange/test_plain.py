"""A local scheduler runs exchanges on a client that has no native library."""

import re
from pathlib import Path

import dask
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
from slackwater.exchange.plain import LOOPS
from slackwater.system import build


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


def test_a_frame_that_is_already_planned_needs_none(monkeypatch):
    frame = dd.from_pandas(pd.DataFrame({"key": np.arange(400) % 37}), 8)
    array = declared(lambda: frame.shuffle("key").to_dask_array())
    monkeypatch.setattr(native, "IS_LINUX", False)
    assert array.sum().compute(scheduler="sync") == frame.key.sum().compute(scheduler="sync")


def test_every_native_loop_has_a_plain_one():
    folder = Path(build.__file__).parent / "native" / "exchange"
    source = "".join(each.read_text() for each in folder.glob("*.c"))
    names = re.findall(r"^(?:(?:EXPORT|__attr\S+) \w+ |SUM\()(\w+)", source, re.MULTILINE)
    assert sorted(names) == sorted(LOOPS)


def table(rows=12_000):
    random = np.random.default_rng(0)
    numbers = random.integers(-(2**40), 2**40, rows)
    columns = {
        "key": numbers % 3001,
        "sparse": numbers,
        "price": np.where(numbers % 9, numbers % 100_000 / 100, np.nan),
        "time": pd.to_datetime(numbers % 10**6, unit="s"),
        "city": [f"the city {each % 5}" for each in numbers],
        "id": [f"customer-{abs(each):x}" * bool(each % 11) for each in numbers],
        "url": [
            f"https://example.org/{chr(65 + each % 50) * (each % 13)}{each}" for each in numbers
        ],
    }
    return dd.from_pandas(pd.DataFrame(columns), 3)


@pytest.mark.parametrize(
    "plan",
    [
        lambda frame: frame.shuffle("key"),
        lambda frame: frame.shuffle("id"),
        lambda frame: frame.sort_values("url"),
        lambda frame: frame.merge(frame[["sparse", "url", "key"]], on=["sparse", "url"]),
        lambda frame: frame.groupby("sparse")[["price", "key"]].sum(split_out=2),
    ],
)
def test_frames_have_the_same_bytes_without_it(plan, monkeypatch):
    parts = declared(lambda: dask.delayed(pd.concat)(plan(table()).to_delayed()))
    wanted = parts.compute(scheduler="sync")
    pd.testing.assert_frame_equal(computed_both_ways(parts, monkeypatch), wanted, check_exact=True)
