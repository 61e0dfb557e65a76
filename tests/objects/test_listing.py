"""A listing from many places has every key, and planning asks the server little."""

import asyncio
import io
import random
import threading

import dask
import dask.dataframe as dd
import pandas as pd
import pytest
from fsspec.asyn import sync
from fsspec.core import get_fs_token_paths

import slackwater.graph  # noqa: F401
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.reading.blocks import _Opener
from slackwater.dask_compat.reading.snapshots import Snapshot
from slackwater.objects import listing
from slackwater.objects.listing import list_objects
from slackwater.system import listings

NAMES = {
    "numbers": lambda draws, at: f"part.{at}.parquet",
    "padded": lambda draws, at: f"{at:06}",
    "random": lambda draws, at: draws.randbytes(4).hex(),
    "folders": lambda draws, at: f"day={at % 31:02}/hour={at % 7}/{at}",
    "odd": lambda draws, at: "".join(draws.choices("a1./ +%é\U0001f600&", k=draws.randint(1, 5))),
}


@pytest.mark.parametrize("is_ordered", [True, False])
@pytest.mark.parametrize("kind", NAMES)
def test_every_key_is_found_once(store, fs, kind, is_ordered):
    draws, store.page = random.Random(0), 23
    store.order = str if is_ordered else lambda key: key.split("/")
    keys = {"t/" + NAMES[kind](draws, at) for at in range(400)}
    store.objects |= dict.fromkeys([*keys, "s", "t", "t0", "u/1"], b"x")
    for is_deep in True, False:
        found = sync(fs.loop, list_objects, fs, "bucket", "t/", is_deep)
        assert [*found] == sorted(f"bucket/{k}" for k in keys if is_deep or k.count("/") == 1)


def test_a_server_that_skips_the_folder_that_a_guess_names_loses_no_key(store, fs):
    store.page, store.skips_folder = 20, True
    keys = [f"t/year={year}/{at}" for year in (2021, 2022, 2023) for at in range(70)]
    store.objects |= dict.fromkeys(keys, b"x")
    found = sync(fs.loop, list_objects, fs, "bucket", "t/", True)
    assert "t/year=2022" in {each[2].get("start-after") for each in store.log}
    assert [*found] == sorted(f"bucket/{key}" for key in keys)


def test_an_access_points_name_is_not_cut_at_its_slash(fs, monkeypatch):
    async def listed(_, bucket, prefix, is_deep):
        return {f"{bucket}|{prefix}": (0, "")}

    monkeypatch.setattr(listing, "list_objects", listed)
    point = "arn:aws:s3:us-east-1:123456789012:accesspoint/analysts"
    assert (snapshot := Snapshot(fs)).isdir(f"{point}/t") and [*snapshot.listed] == [f"{point}|t/"]


@pytest.mark.parametrize("asker", ["planner", "coroutine"])
def test_every_caller_forgets_a_listing_once_a_task_may_have_written(store, fs, asker):
    async def size(path):
        return (await fs._ls("bucket/t", detail=True))[0]["size"]

    store.objects["t/a"] = b"x"
    fs.ls("bucket/t")
    store.objects["t/a"] = b"longer"
    listings.outdate()
    if asker == "planner":
        assert Snapshot(fs).info("bucket/t/a")["size"] == 6
    else:
        assert asyncio.run_coroutine_threadsafe(size("bucket/t/a"), fs.loop).result() == 6


def test_pages_are_asked_for_at_once(store, fs):
    all_there, store.page = threading.Barrier(5, timeout=60), 20

    def meet(handler):
        if handler.query.get("start-after") in [f"t/{digit}" for digit in "56789"]:
            all_there.wait()
            met.append(1)

    store.objects |= {f"t/{at:03}": b"" for at in range(1000)}
    met, store.fault = [], meet
    assert len(sync(fs.loop, list_objects, fs, "bucket", "t/", True)) == 1000 and len(met) == 5


@pytest.mark.parametrize(
    "pattern", ["*", "t/*", "t/a*.csv", "t/**/*.csv", "t/*/*", "t/[ab]*", "t/z*"]
)
def test_a_pattern_finds_what_it_does_for_dask(store, pattern):
    keys = (
        "top",
        "t/",
        "t/a1.csv",
        "t/a10.csv",
        "t/a2.txt",
        "t/b.csv",
        "t/a/",
        "t/a/c.csv",
        "tt/a.csv",
    )
    store.objects |= dict.fromkeys(keys, b"x")
    given = {"mode": "rb", "storage_options": store.options}
    ours = _Opener(is_cut=False).find(f"s3://bucket/{pattern}", **given)
    assert ours[1:] == get_fs_token_paths(f"s3://bucket/{pattern}", **given)[1:]


def test_a_folder_is_planned_with_one_listing_and_one_footer_and_again_once_it_changes(store):
    def read():
        with declaring(), dask.config.set(scheduler="sync"):
            return dd.read_parquet("s3://bucket/t", storage_options=store.options)

    pd.DataFrame({"a": [1]}).to_parquet(file := io.BytesIO())
    store.objects |= {f"t/{at}.parquet": file.getvalue() for at in range(50)}
    assert read().npartitions == 50 and len(store.log) == 2
    store.objects["t/other.parquet"] = store.objects.pop("t/49.parquet")
    assert read().expr._plan["parts"][-1]["piece"][0] == "bucket/t/other.parquet"


def test_a_folder_that_a_pattern_matches_is_not_skipped_where_dask_refuses_it(store, fs):
    data = pd.DataFrame({"a": [1]}).to_parquet()
    store.objects |= {"t/a.parquet": data, "t/b.parquet/0.parquet": data}
    for is_ours in (False, True):
        with declaring(is_ours), dask.config.set(scheduler="sync"), pytest.raises(ValueError):
            dd.read_parquet("s3://bucket/t/*.parquet", filesystem=fs).compute()
