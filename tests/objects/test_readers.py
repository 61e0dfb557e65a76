"""Dask's readers give the same frames through fetched ranges, and fetch no more than they need."""

import io
import random
import threading

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from dask.bytes.core import read_block_from_file

import slackwater.graph  # noqa: F401
from slackwater.dask_compat import reads
from slackwater.dask_compat.exchanges import declaring, files, switch
from slackwater.dask_compat.reading import blocks, planning
from slackwater.dask_compat.reading.parquet import _call, open_each, read_each
from tests.exchange.test_differential import check, describe_with_blocks


def frame(seed, rows):
    draw = np.random.default_rng(seed)
    numbers = draw.integers(0, 2**60, rows)
    return pd.DataFrame(
        {
            "a": numbers,
            "a.b": np.where(numbers % 5, draw.random(rows), np.nan),
            "text": pd.array([f"w{n % 50}" if n % 7 else None for n in numbers], "string"),
            "lists": [[1, n] for n in numbers],
            "wide": draw.random(rows),
            "at": np.arange(rows) + seed * 10_000,
        }
    )


def put(store, key, rows, **options):
    rows.to_parquet(file := io.BytesIO(), **options)
    store.objects[key] = file.getvalue()


def planned(store, url="s3://bucket/t", **options):
    with declaring(), dask.config.set(scheduler="sync"):
        read = dd.read_parquet(url, storage_options=store.options, **options).expr
        return read._io_func, list(read._plan["parts"])


@pytest.mark.parametrize("seed", range(12))
def test_parquet_gives_dasks_frames(store, fs, small, monkeypatch, seed):
    monkeypatch.setattr(planning, "FOOTERS_A_TASK", 2 + seed % 2 * 9)
    draws = random.Random(seed)
    folders, has_index = draws.choice(["", "k={}/"]), draws.random() < 0.5
    for at in range(3):
        rows = frame(at, draws.choice([5 * has_index, 5, 1500]) if at else 900)
        rows = (
            rows.set_index(pd.Index(rows.pop("at").to_numpy() ** 2, name="at"))
            if has_index
            else rows
        )
        put(store, f"t/{folders.format(at % 2)}{at}.parquet", rows, row_group_size=400)
    options = {
        "columns": draws.choice([None, ["a"], ["text", "a.b"], ["lists", "wide"]]),
        "filters": draws.choice([None, None, [("wide", ">", 0.5)], [[("a", "<", 2**58)]]]),
        **draws.choice(
            [{}, {"split_row_groups": 2}, {"blocksize": 90_000, "aggregate_files": True}]
        ),
    }
    options["metadata_task_size"] = draws.choice([0, 1, 2])
    options["calculate_divisions"] = has_index and draws.random() < 0.5
    paths = [f"s3://bucket/{key}" for key in store.objects]
    url = draws.choice(["s3://bucket/t", "s3://bucket/t/", "s3://bucket/t/**/*.parquet", paths])
    with dask.config.set(scheduler="sync"):
        plain = dd.read_parquet(url, storage_options=store.options, **options).expr
    type(plain)._instances.clear()  # or Dask would hand it out again
    fs.invalidate_cache()
    reader, parts = planned(store, url, **options)
    store.log.clear()
    ours = read_each(reader, parts, open_each(reader, parts) if seed % 3 else None)
    assert not store.asked("HEAD")
    for mine, part in zip(ours, plain._plan["parts"], strict=True):
        pd.testing.assert_frame_equal(mine, plain._io_func(part))


def test_only_the_wanted_columns_and_row_groups_are_fetched(store, fs, small):
    put(store, "t/0.parquet", frame(0, 40_000), row_group_size=10_000)
    reader, parts = planned(store, columns=["wide"], filters=[("at", "<", 10_000)])
    store.log.clear()
    (rows,) = read_each(reader, parts)
    assert len(rows) == 10_000 and store.sent < len(store.objects["t/0.parquet"]) // 6


def test_chunks_come_with_the_footer_while_files_are_alike(store, fs, small):
    def begin_with_the_footer(handler):
        if handler.key == "t/1.parquet" and len(early) < 2:
            early.append(handler.headers["Range"])
            both.wait()

    tables = [frame(at, 40_000) for at in range(4)]
    tables[2] = tables[2][tables[2].columns[::-1]]
    for at, rows in enumerate(tables):
        put(store, f"t/{at}.parquet", rows)
    reader, parts = planned(store, columns=["a", "a.b"])
    early, both, store.fault = [], threading.Barrier(2, timeout=60), begin_with_the_footer
    sent = []
    for part, rows in zip(parts, tables, strict=True):
        store.log.clear()
        assert read_each(reader, [part])[0].equals(rows[["a", "a.b"]])
        sent.append(store.sent)
    assert len(early) == 2 and sent[1] - sent[0] > 5000 > sent[3] - sent[0]  # a guess has margins


@pytest.mark.parametrize("is_split", [False, True])
def test_a_file_may_be_replaced_after_planning_unless_it_is_split(store, fs, small, is_split):
    put(store, "t/0.parquet", frame(0, 900), row_group_size=400)
    reader, parts = planned(store, columns=["a"], split_row_groups=is_split)
    put(store, "t/0.parquet", frame(1, 900), row_group_size=400)
    if is_split:
        with pytest.raises(OSError, match="was replaced"):
            read_each(reader, parts[-1:])
    else:
        assert read_each(reader, parts)[0].equals(frame(1, 900)[["a"]])


@pytest.mark.parametrize("options", [{}, {"open_file_options": {"cache_type": "none"}}])
def test_a_file_whose_row_groups_were_planned_may_not_be_replaced(store, fs, small, options):
    put(store, "t/0.parquet", frame(0, 800), row_group_size=400)
    reader, (part,) = planned(store, filters=[("at", ">=", 0)], **options)
    assert len(_call(type(reader).__call__, reader, part)) == 800
    put(store, "t/0.parquet", frame(0, 2000), row_group_size=400)
    with pytest.raises(OSError, match="was replaced"):
        _call(type(reader).__call__, reader, part)


@pytest.mark.parametrize("not_zero", [False, True])
def test_the_only_block_of_a_replaced_file_is_all_of_the_new_one(store, fs, not_zero):
    store.objects["a"] = b"head\n1\n"
    with declaring():
        _, ([part],) = dask.bytes.read_bytes("s3://bucket/a", b"\n", not_zero, **store.options)
    store.objects["a"] = new = b"head\n" + b"2\n" * 100
    arguments = [getattr(each, "value", each) for each in part.dask[part.key].args]
    assert blocks._read_block(read_block_from_file, *arguments) == new[5 * not_zero :]


def test_a_users_own_read_makes_s3fss_requests(client, store, fs):
    store.objects["a"] = bytes(7 << 20)
    assert client.submit(lambda: len(fs.cat_file("bucket/a"))).result() == 7 << 20
    assert [each[0] for each in store.log] == ["HEAD", "GET"]


@pytest.mark.parametrize("after", [0, 1])
@pytest.mark.parametrize("way", ["cat", "get"])
def test_a_users_own_download_never_mixes_two_versions(client, store, fs, tmp_path, way, after):
    """It is replaced just before the first range, or once two ranges have been sent."""

    def replace(handler):
        ranges.extend(filter(None, [handler.headers.get("Range")]))
        if len(ranges) > 2 * after:
            store.objects["a"] = b"b" * 4000

    def download():
        options = {"chunksize": 1000, "max_concurrency": 2}
        if way == "get":
            fs.get_file("bucket/a", str(tmp_path / "a"), **options)
            return (tmp_path / "a").read_bytes()
        return fs.cat_file("bucket/a", **options)

    store.objects["a"], ranges = b"a" * 3000, []
    assert client.submit(download, pure=False).result() == b"a" * 3000
    store.fault = replace
    with pytest.raises(OSError, match="was replaced"):
        client.submit(download, pure=False).result()


@pytest.mark.parametrize(
    "data", [b"", b"PAR1", b"no parquet" * 999, b"\xff" * 9000 + b"PAR1"], ids=len
)
def test_a_damaged_file_gives_arrows_error(store, fs, small, data):
    put(store, "t/0.parquet", frame(0, 10))
    reader, parts = planned(store, columns=["a"])
    store.objects["t/0.parquet"] = data
    fs.invalidate_cache()
    with pytest.raises((OSError, ValueError)) as dasks:
        reader(parts[0])
    with pytest.raises(dasks.type) as ours:
        read_each(reader, parts)
    assert str(ours.value) == str(dasks.value)


@pytest.mark.parametrize("size", [7, 300, 5000, 10**6])
def test_blocks_of_text_are_dasks(store, fs, small, monkeypatch, size):
    monkeypatch.setattr(blocks, "BEYOND", 20)
    draws = random.Random(size)
    store.objects["a"] = b"\n".join(b"x" * draws.choice([0, 3, 90]) for _ in range(min(size, 4000)))
    with declaring():
        _, (parts,) = dask.bytes.read_bytes("s3://bucket/a", b"\n", False, size, **store.options)
    for part in parts:
        arguments = [getattr(each, "value", each) for each in part.dask[part.key].args]
        assert type(arguments[0]) is blocks.ListedFile
        assert blocks._read_block(None, *arguments) == read_block_from_file(*arguments)


def test_a_night_of_every_format_on_a_cluster(client, store, fs):
    given = {"storage_options": store.options}
    rows = pd.DataFrame(
        np.random.default_rng(0).integers(0, 2**62, (400_000, 4)), columns=[*"abcd"]
    )
    with client.as_current(), dask.config.set(scheduler=client):
        dd.from_pandas(rows, 1).to_parquet("s3://bucket/p", **given)
        assert len(store.asked("PUT")) > 2
        store.log.clear()
        read = dd.read_parquet("s3://bucket/p", **given)
        pd.testing.assert_frame_equal(read.compute(), rows)
        assert len(store.asked()) > 4

        dd.from_pandas(few := rows[:3000], 1).to_csv("s3://bucket/c/*.csv", index=False, **given)
        text = dd.read_csv("s3://bucket/c/*.csv", blocksize=80_000, **given)
        assert text.npartitions > 1 and (text.compute().to_numpy() == few.to_numpy()).all()
        store.objects["c/0.csv"] = store.objects["c/0.csv"].replace(b"1", b"2")
        with pytest.raises(OSError, match="was replaced"):
            text.sum().compute()

        pytest.importorskip("zarr")
        da.from_array(rows.to_numpy(), chunks=-1).to_zarr("s3://bucket/z", **given)
        store.log.clear()
        assert (da.from_zarr("s3://bucket/z", **given).compute() == rows.to_numpy()).all()
        assert len([each for each in store.asked() if "/c/" in each[1]]) > 1


@pytest.mark.parametrize("has_nulls", [False, True])
@pytest.mark.parametrize("slots", [2, 16])
def test_files_are_shuffled_apart_only_if_slots_would_idle(store, monkeypatch, slots, has_nulls):
    for at in range(9):
        numbers = pa.array(np.arange(10) + at, mask=np.full(10, has_nulls and at == 4))
        pq.write_table(pa.table(dict.fromkeys("kabcdefgh", numbers)), file := io.BytesIO())
        store.objects[f"t/{at}.parquet"] = file.getvalue()
    lengths, run = [], reads.Steps.run
    monkeypatch.setattr(reads.Steps, "run", lambda *e: lengths.append(len(e[1])) or run(*e))
    monkeypatch.setattr(files, "LEAST_APART", 0)
    monkeypatch.setattr(switch, "slots", lambda: slots)

    def build():
        with declaring():
            rows = dd.read_parquet("s3://bucket/t", storage_options=store.options)
        keys = dd.from_pandas(pd.DataFrame({"k": np.arange(40), "w": 0.5}), 3)
        return rows[["k", "a"]].merge(keys, "left", on="k", broadcast=False)

    check(build, describe_with_blocks, all_hops=[1])
    assert set(lengths) == (set() if slots == 2 else {10, 30} if has_nulls else {10})
