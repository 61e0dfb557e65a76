"""`dask.annotate(cache=...)` on a cluster with a store."""

import json
import os
import shutil

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.dask_expr import _shuffle

from slackwater import wait
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3


def test_only_what_is_annotated_is_shared_and_only_with_its_user(connect, runs):
    one, other, stranger = connect(), connect(), connect("stranger")
    with dask.annotate(cache=True):
        first, second = (each.submit(runs.note, 5) for each in (one, other))
        assert (first.result(), second.result(), runs.take()) == (5, 5, 1)
        assert other.report()["cache"] == {"from the cache": 1}
        wait([stranger.submit(runs.note, 5), other.submit(runs.note, 5, pure=False)])
    wait(other.submit(runs.note, 5, key="plain"))
    assert runs.take() == 3


def test_a_changed_day_runs_again_and_no_other(connect, runs, tmp_path):
    def write(day, value):
        pd.DataFrame({"v": [value] * 1_000}).to_parquet(tmp_path / f"{day:02}.parquet")

    def night(total):
        with dask.annotate(cache="1d"):
            frame = dd.read_parquet(tmp_path).map_partitions(runs.note, meta={"v": "i8"})
        with connect() as client:
            assert client.compute(total(frame.v)).result() == total(pd.read_parquet(tmp_path).v)
            return runs.take(), client.report()["cache"]

    for day in range(20):
        write(day, day)
    assert night(lambda v: v.sum())[0] == 20
    write(1, 100)
    assert night(lambda v: v.max()) == (1, {"from the cache": 19, "with a changed file": 1})
    os.remove(tmp_path / "00.parquet")
    write(20, 20)
    assert night(lambda v: v.sum())[0] == 1


def test_readers_of_s3_read_a_changed_object_again_and_a_plain_url_always(connect, runs):
    system = pytest.importorskip("s3fs").S3FileSystem
    with S3() as s3:
        client, system = connect(), system(**s3.options)

        def write(day, value):
            frame = pd.DataFrame({"v": [value]})
            system.pipe(f"bucket/csv/{day}", frame.to_csv(index=False).encode())
            system.pipe(f"bucket/json/{day}", frame.to_json(orient="records", lines=True).encode())
            system.pipe(f"bucket/parquet/{day}.parquet", frame.to_parquet())

        def night(kind, *given):
            with dask.config.set(scheduler=client):
                read = getattr(dd, f"read_{kind}")(
                    f"s3://bucket/{kind}/*", storage_options=s3.options
                )
                with dask.annotate(cache=True):
                    frame = read.map_partitions(lambda e, *_: note(e), *given, meta={"v": "i8"})
                return frame.v.sum().compute(), runs.take()

        note, kinds = runs.note, ["csv", "json", "parquet"]
        for day in range(5):
            write(day, 1)
        assert [night(kind) for kind in kinds] == [(5, 5)] * 3
        write(3, 10)
        assert [night(kind) for kind in kinds] == [(14, 1)] * 3
        assert [night("csv", "s3://bucket/rates") for _ in range(2)] == [(14, 5)] * 2
        assert "plain URL" in str(client.report()["cache"])


def doubled(value):
    return value * 2


def made(day, columns=("k", "v", "w")):
    random = np.random.default_rng(day)
    frame = pd.DataFrame({each: random.integers(0, 40, 300) for each in "kvw"})
    return frame[list(columns or "kvw")]


STEPS = {
    "map_partitions": lambda frame: frame.map_partitions(doubled),
    "a column's map": lambda frame: frame.assign(k=frame.k.map(doubled, meta=("k", "i8"))),
    "from_map": lambda frame: dd.from_map(made, range(6), meta=frame._meta),
    "persisted": lambda frame: frame.map_partitions(doubled).persist(),
}


@pytest.mark.parametrize("step", STEPS)
def test_a_cached_step_changes_no_row_and_no_order_of_equal_keys(connect, tmp_path, step):
    for day in range(6):
        made(day).to_parquet(tmp_path / f"{day}.parquet", index=False)

    def answer(scheduler, **annotations):
        _shuffle.divisions_lru.clear()
        with dask.config.set({"scheduler": scheduler, "dataframe.shuffle.method": "tasks"}):
            with dask.annotate(**annotations):
                frame = STEPS[step](dd.read_parquet(tmp_path))
            indexed = frame[frame.v > 3].set_index("k").v
            return frame.compute().values.tolist(), indexed.divisions, indexed.compute().tolist()

    client, expected = connect(), answer("sync")
    assert answer(client, cache=True) == answer(client, cache=True) == expected
    assert step == "persisted" or "from the cache" in client.report()["cache"]


def test_an_edited_module_or_an_argument_file_is_noticed(connect, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    client, data = connect(), tmp_path / "data"
    data.mkdir()

    def read():
        with dask.annotate(cache=True):
            future = client.submit(lambda at: (at / "day").read_text() + "rules_of_the_day", data)
        return future.result()[:3], *client.report()["cache"]

    (data / "day").write_text("old")
    (tmp_path / "rules_of_the_day.py").write_text("import rates_of_the_day")
    (tmp_path / "rates_of_the_day.py").write_text("RATE = 1")
    read()
    client.session.jobs.end_calls("lambda")
    (data / "day").write_text("new")
    assert read() == ("new", "with a changed file")
    client.session.jobs.end_calls("lambda")
    (tmp_path / "rates_of_the_day.py").write_text("RATE = 2")
    assert read() == ("new", "with a changed module, package, upload or environment")


def test_equal_calls_of_one_graph_stay_apart_and_writers_always_run(connect, tmp_path):
    client = connect()
    with dask.annotate(cache=True), client.as_current(), dask.config.set(scheduler=client):
        drawn = dask.compute(*(dask.delayed(os.urandom)(8) for _ in range(5)))
        assert len(set(drawn)) == 5
        assert set(dask.compute(*(dask.delayed(os.urandom)(8) for _ in range(5)))) == set(drawn)
        for _ in range(2):
            da.to_npy_stack(tmp_path / "out", da.arange(10, chunks=5))
            dd.from_dict({"v": [1]}, npartitions=1).to_parquet(tmp_path / "out")
            os.remove(tmp_path / "out" / "part.0.parquet")
            os.remove(tmp_path / "out" / "1.npy")


@pytest.mark.parametrize("writer", ["to_parquet", "to_csv", "to_json"])
def test_a_repeatable_writer_runs_each_time(connect, tmp_path, writer):
    with dask.config.set(scheduler=connect()):
        for _ in range(2):
            with dask.annotate(cache=True, repeatable=True):
                getattr(dd.from_dict({"v": [1, 2]}, npartitions=2), writer)(tmp_path / "out")
            assert len(os.listdir(tmp_path / "out")) == 2
            shutil.rmtree(tmp_path / "out")


def test_results_outlast_every_process_until_they_are_cleared(fleet, runs):
    (store := fleet.folder / "store").mkdir()

    def night():
        with fleet.client() as client, dask.annotate(cache="7d"):
            assert client.submit(runs.note, bytes(9_000)).result() == bytes(9_000)
        return runs.take()

    watcher = fleet.start(1, f"--store={store}")
    assert night() == 1
    eventually(lambda: watcher.ask("status")["store"]["results"] == 1)
    (listed,) = json.loads(fleet.command("cache", "list", "--json").stdout)
    assert [each["results"] for each in listed["kept"]] == [1]
    fleet.stop("w0")
    fleet.restart("scheduler")
    fleet.worker("w1")
    assert night() == 0
    assert "1 of 1 task from the cache" in (listed := fleet.command("cache", "list").stdout)
    assert "note" in listed
    assert "1 result" in fleet.command("cache", "clear").stdout
    assert night() == 1
