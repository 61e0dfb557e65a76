"""What a write waits for and clears, and the version that a task reads, in the less usual cases."""

import io
import json
import os
import time
from contextlib import suppress

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import fastavro
import numpy as np
import pandas as pd
import pyarrow.orc
import pytest
import sqlalchemy as sa
import xarray as xr
import zarr
from s3fs import S3FileSystem
from s3fs.utils import FileExpired

from slackwater import Event, Future, fire_and_forget, get_client, worker_client
from slackwater.client.session.state import Session
from tests.deploy.processes import eventually
from tests.libraries.databases import postgres
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40)})
KEYS = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}


def is_refused(write):
    try:
        write()
    except ValueError as error:
        return "you are reading" in str(error)
    return False


def without_endpoint(s3):
    return {name: each for name, each in s3.options.items() if name != "endpoint_url"}


@pytest.fixture
def out(tmp_path):
    return os.path.realpath(tmp_path / "out")


def test_a_write_waits_for_one_that_a_failed_jobs_task_submitted(default, out):
    def part(_):
        Event("writing").set()
        Event("may write").wait(60)
        return pd.DataFrame({"a": [1]})

    def export():
        get_client()
        dd.from_map(part, [0], meta={"a": int}).to_parquet(out)

    def fail():
        Event("writing").wait(60)
        raise ValueError

    with pytest.raises(ValueError):
        dask.compute(dask.delayed(export)(), dask.delayed(fail)())
    left = default.session.ask("writers_ended", {"targets": [out], "seconds": 3})
    may_still_write = any(default.processing().values())
    Event("may write").set()
    assert left or not may_still_write


def test_a_write_that_runs_inside_a_task_names_its_target(default, out):
    def part(_):
        open(f"{out}.began", "w").close()
        eventually(lambda: os.path.exists(f"{out}.go"))
        return pd.DataFrame({"a": [1]})

    def export():
        dd.from_map(part, [0], meta={"a": int}).to_parquet(out)

    future = default.submit(export)
    eventually(lambda: os.path.exists(f"{out}.began"))
    future.release()
    left = default.session.ask("writers_ended", {"targets": [out], "seconds": 1})
    open(f"{out}.go", "w").close()
    assert left


def test_a_spared_task_does_not_wait_for_itself(default, out):
    def summary():
        client = get_client()
        Event("summing").set()
        Event("interrupted").wait(60)
        asked = {"targets": [f"{out}/0.csv"], "seconds": 5, "parent": client.parent}
        left = client.session.ask("writers_ended", asked)
        with open(f"{out}.draft", "w") as file:
            file.write("".join(left))
        os.rename(f"{out}.draft", f"{out}.left")

    def interrupt(*_):
        Event("summing").wait(60)
        raise KeyboardInterrupt

    files = dd.from_pandas(ROWS, 1).to_csv(f"{out}/*.csv", compute=False)
    with dask.annotate(once=True):
        summed = dask.delayed(summary)()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("slackwater.client.work.collect", interrupt)
        patch.setattr("slackwater.dask_compat.writing.targets.STOPPING_SECONDS", 0.1)
        dask.compute(files, summed)
    Event("interrupted").set()
    deadline = time.monotonic() + 60
    while not os.path.exists(f"{out}.left") and time.monotonic() < deadline:
        time.sleep(0.02)
    with open(f"{out}.left") as file:
        assert not file.read()


def test_many_files_at_the_top_of_a_bucket_are_few_targets(default, monkeypatch):
    counts, ask = [], Session.ask

    def note(session, verb, arguments, *rest):
        if verb == "writers_ended":
            counts.append(len(arguments["targets"]))
        return ask(session, verb, arguments, *rest)

    monkeypatch.setattr(Session, "ask", note)
    with S3() as s3:
        dd.from_pandas(ROWS, 40).to_csv("s3://bucket/*.csv", storage_options=s3.options)
    assert max(counts) <= 16


@pytest.mark.parametrize("kind", ["sql", "netcdf"])
def test_these_writers_ask_about_their_targets_too(default, out, monkeypatch, kind):
    verbs, ask = [], Session.ask

    def note(session, verb, *rest):
        verbs.append(verb)
        return ask(session, verb, *rest)

    monkeypatch.setattr(Session, "ask", note)
    if kind == "sql":
        options = {"isolation_level": "AUTOCOMMIT"}
        dd.from_pandas(ROWS, 1).to_sql("t", f"sqlite:///{out}", engine_kwargs=options)
    else:
        xr.Dataset({"a": ("t", np.ones(4))}).chunk().to_netcdf(out, compute=False).compute()
    assert "writers_ended" in verbs


READS = {
    "optimized": lambda out: (dd.read_parquet(f"{out}/0.parquet") + 1).optimize(),
    "text": lambda out: db.read_text(f"{out}/0.csv").map(lambda a: {"a": a}).to_dataframe(),
    "orc": lambda out: dd.read_orc(f"{out}/0.orc"),
    "bag": lambda out: dd.read_parquet(f"{out}/0.parquet").to_bag().to_dataframe(columns=["a"]),
    "array": lambda out: dd.from_dask_array(dd.read_parquet(f"{out}/0.parquet").values + 1),
    "arrow": lambda out: dd.read_parquet(f"{out}/0.parquet", filesystem="arrow").optimize(),
    "orc in a graph": lambda out: (dd.read_orc(f"{out}/0.orc") + 1).to_bag().to_dataframe(ROWS),
    "csv in a graph": lambda out: dd.read_csv(f"{out}/0.csv").values.to_dask_dataframe(),
}


@pytest.mark.parametrize("kind", READS)
def test_a_frames_input_is_not_cleared(default, out, kind):
    os.mkdir(out)
    ROWS.to_parquet(f"{out}/0.parquet"), ROWS.to_orc(f"{out}/0.orc"), ROWS.to_csv(f"{out}/0.csv")
    assert is_refused(lambda: READS[kind](out).to_parquet(out, overwrite=True, compute=False))


def test_nor_if_only_one_side_names_the_endpoint(default, monkeypatch):
    with S3() as s3:
        monkeypatch.setenv("AWS_ENDPOINT_URL", s3.options["endpoint_url"])
        s3.objects["t/0.parquet"] = ROWS.to_parquet()
        rows = dd.read_parquet("s3://bucket/t", storage_options=s3.options)
        options = without_endpoint(s3) | {"skip_instance_cache": True}
        given = {"overwrite": True, "compute": False, "storage_options": options}
        assert is_refused(lambda: rows.to_parquet("s3://bucket/t", **given))


@pytest.mark.filterwarnings("ignore")
def test_nor_is_a_zarr_array_that_is_still_being_persisted(default, out, monkeypatch):
    xr.Dataset({"a": ("t", np.ones(4))}).chunk(t=1).to_zarr(out, consolidated=False)

    def read(_):
        Event("may read").wait(60)
        return zarr.open_array(out, path="a", mode="r")[:]

    def let_go(futures):
        Event("may read").set()
        await_success(futures)

    await_success = Future.await_success
    monkeypatch.setattr(Future, "await_success", staticmethod(let_go))
    unread = da.zeros(4, chunks=4).map_blocks(read, meta=np.ones(0)).persist()
    lazy = xr.Dataset({"a": ("t", unread)}).to_zarr(
        out, mode="w", consolidated=False, compute=False
    )
    Event("may read").set()
    lazy.compute()
    assert zarr.open_array(out, path="a")[:].tolist() == [1] * 4


def test_nor_is_a_table(default, out):
    url = f"sqlite:///{out}"
    ROWS.rename_axis("i").to_sql("t", url)
    rows = dd.read_sql_table("t", url, "i", npartitions=40)
    assert is_refused(lambda: rows.to_sql("t", url, if_exists="replace", compute=False))
    query = sa.select(sa.column("i"), sa.column("a")).select_from(sa.text('"T"'))
    queried = dd.read_sql_query(query, url, "i", npartitions=2)
    assert is_refused(lambda: queried.to_sql("t", url, if_exists="replace", compute=False))
    rows.to_sql("t", f"{url}2", if_exists="replace", compute=False)
    queried.persist().to_sql("t", url, if_exists="replace")
    assert len(pd.read_sql_table("t", url)) == len(ROWS)


def test_a_job_clears_the_store_that_it_writes_to(default, monkeypatch):
    with S3() as own, S3() as jobs:
        monkeypatch.setenv("AWS_ENDPOINT_URL", own.options["endpoint_url"])
        own.objects["t/older.parquet"] = jobs.objects["t/older.parquet"] = ROWS.to_parquet()
        options = without_endpoint(own) | {"skip_instance_cache": True}
        with default.job_environment(KEYS | {"AWS_ENDPOINT_URL": jobs.options["endpoint_url"]}):
            rows = dd.from_pandas(ROWS, 1)
            rows.to_parquet("s3://bucket/t", overwrite=True, storage_options=options)
        assert ([*own.objects], [*jobs.objects]) == (["t/older.parquet"], ["t/part.0.parquet"])


def test_a_file_system_from_outside_the_block_clears_nothing(default, monkeypatch):
    with S3() as own, S3() as jobs:
        monkeypatch.setenv("AWS_ENDPOINT_URL", own.options["endpoint_url"])
        own.objects["t/older.parquet"] = ROWS.to_parquet()
        fs = S3FileSystem(**without_endpoint(own), skip_instance_cache=True)
        with (
            default.job_environment({"AWS_ENDPOINT_URL": jobs.options["endpoint_url"]}),
            pytest.raises(ValueError, match="was planned on the store at"),
        ):
            dd.from_pandas(ROWS, 1).to_parquet("bucket/t", overwrite=True, filesystem=fs)
        assert own.objects


def test_a_graph_from_outside_the_block_is_refused(default, monkeypatch):
    with S3() as own, S3() as jobs:
        monkeypatch.setenv("AWS_ENDPOINT_URL", own.options["endpoint_url"])
        own.objects["t/0.parquet"] = ROWS[:1].to_parquet()
        jobs.objects["t/0.parquet"] = jobs.objects["t/1.parquet"] = ROWS.to_parquet()
        options = without_endpoint(own) | {"skip_instance_cache": True}
        rows = dd.read_parquet("s3://bucket/t", storage_options=options)
        text = db.read_text("s3://bucket/t/*", storage_options=options)
        given = {"overwrite": True, "compute": False, "storage_options": options}
        write = dd.from_pandas(ROWS, 1).to_parquet("s3://bucket/u", **given)
        named = dd.read_parquet("s3://bucket/t", storage_options=own.options)
        with default.job_environment({"AWS_ENDPOINT_URL": jobs.options["endpoint_url"]}):
            for each in (rows, rows.a.sum(), text, write):
                with pytest.raises(ValueError, match="was planned on the store at"):
                    each.compute()
            assert len(named.compute()) == 1


def test_a_jobs_fsspec_settings_choose_what_is_listed(default):
    with S3() as jobs:
        jobs.objects["t/0.parquet"] = ROWS.to_parquet()
        with default.job_environment({"FSSPEC_S3": json.dumps(jobs.options)}):
            assert len(dd.read_parquet("s3://bucket/t").compute()) == len(ROWS)


def test_avro_is_not_cut_by_an_older_objects_plan(default):
    def put(count):
        schema = {"name": "r", "type": "record", "fields": [{"name": "a", "type": "int"}]}
        fastavro.writer(file := io.BytesIO(), schema, [{"a": a} for a in range(count)])
        s3.objects["rows"] = file.getvalue()

    with S3() as s3:
        put(10_000)
        planned = db.read_avro("s3://bucket/rows", 10_000, s3.options)
        assert len(planned.compute()) == 10_000
        put(20_000)
        with pytest.raises(FileExpired):
            planned.compute()


def encoded(kind, count):
    rows, file = pd.DataFrame({"a": range(count)}), io.BytesIO()
    if kind == "orc":
        table = pyarrow.Table.from_pandas(rows)
        pyarrow.orc.write_table(table, file, stripe_size=1024, batch_size=5000)
    elif kind == "csv":
        rows.to_csv(file, index=False)
    else:
        rows.to_parquet(file, row_group_size=5000)
    return file.getvalue()


@pytest.mark.parametrize("more", [{}, {"max_concurrency": 1}])
@pytest.mark.parametrize("kind", ["orc", "parquet", "csv"])
def test_a_replaced_object_is_read_whole_or_not_at_all(default, kind, more):
    with S3() as s3:
        s3.objects["rows"] = encoded(kind, 10_000)
        given = {"storage_options": s3.options | more}
        given |= {"parquet": {"split_row_groups": True}, "csv": {"blocksize": 20_000}}.get(kind, {})
        planned = getattr(dd, f"read_{kind}")("s3://bucket/rows", **given)
        assert len(planned.compute()) == 10_000
        s3.objects["rows"] = encoded(kind, 20_000)
        with suppress(FileExpired):
            assert len(planned.compute()) == 20_000


def test_a_fired_task_writes_though_its_submitter_is_no_longer_wanted(default, out):
    def export():
        eventually(lambda: os.path.exists(f"{out}.go"))
        try:
            get_client()
            dd.from_pandas(ROWS, 1).to_parquet(out)
        finally:
            open(f"{out}.ended", "w").close()

    def launch():
        fire_and_forget(get_client().submit(export))
        with worker_client():
            open(f"{out}.fired", "w").close()
            eventually(lambda: os.path.exists(f"{out}.ended"))

    parent = default.submit(launch)
    eventually(lambda: os.path.exists(f"{out}.fired"))
    parent.release()
    default.submit(abs, -1, pure=False).result(60)  # so the scheduler has heard of that
    open(f"{out}.go", "w").close()
    eventually(lambda: os.path.exists(f"{out}.ended"))
    assert len(pd.read_parquet(out)) == len(ROWS)


def test_a_table_may_replace_its_namesake_in_another_schema(default):
    def copy(source, target):
        rows = dd.read_sql_table("t", url, "i", schema=source, npartitions=1)
        rows.to_sql("t", url, schema=target, if_exists="replace")

    with postgres() as uri:
        with sa.create_engine(url := uri.format("owner")).begin() as connection:
            connection.execute(sa.text("create schema staging"))
        ROWS.rename_axis("i").to_sql("t", url, schema="staging")
        copy("staging", None), copy(None, "staging")
        assert is_refused(lambda: copy("public", None))
        assert len(pd.read_sql_table("t", url)) == len(ROWS)
