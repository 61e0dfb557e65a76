"""More ways for a write to misjudge whether its graph reads its target."""

import sqlite3
from contextlib import closing, suppress

import dask
import dask.bag as db
import dask.dataframe as dd
import pandas as pd
import pytest

from tests.libraries.databases import execute, postgres


@pytest.fixture
def uri(tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as link:
        pd.DataFrame({"id": range(40), "paid": 1}).to_sql("orders", link, index=False)
        link.execute("create view totals as select id, sum(paid) as revenue from orders group by 1")
    return f"sqlite:///{tmp_path}/shop.db"


@pytest.mark.parametrize("annotation", ["once", "repeatable"])
def test_an_annotated_reader_is_seen(default, uri, annotation):
    with dask.annotate(**{annotation: True}):
        rows = dd.read_sql_table("orders", uri, "id", npartitions=2)
    with pytest.raises(ValueError, match="you are reading"):
        rows.to_sql("orders", uri, if_exists="replace", compute=False)


def test_text_files_that_share_a_partition_are_seen(default, tmp_path):
    (tmp_path / "a.txt").write_text("a\n")
    lines = db.read_text(f"{tmp_path}/*.txt", files_per_partition=2)
    rows = lines.map(lambda line: {"size": len(line)}).to_dataframe(meta={"size": int})
    with suppress(ValueError):
        rows.to_parquet(tmp_path, overwrite=True, compute=False)
    assert (tmp_path / "a.txt").exists()


@pytest.mark.parametrize(("read", "written"), [("events", "early"), ("early", "events")])
def test_a_table_and_its_partition_have_the_same_rows(default, read, written):
    with postgres() as blank:
        uri = blank.format("owner")
        execute(uri, "create table events(id int, month int) partition by list(month)")
        execute(uri, "create table early partition of events for values in (1)")
        execute(uri, "insert into events select generate_series(1, 40), 1")
        rows = dd.read_sql_table(read, uri, "id", npartitions=2)
        with pytest.raises(ValueError, match="you are reading"):
            rows.to_sql(written, uri, if_exists="replace", compute=False)


def test_a_views_column_may_have_the_targets_name(default, uri):
    rows = dd.read_sql_table("totals", uri, "id", npartitions=2)
    for _ in range(2):  # so that it is there to be replaced
        rows.to_sql("revenue", uri, if_exists="replace")
    assert len(dd.read_sql_table("revenue", uri, "id", npartitions=1)) == 40


def test_a_views_text_is_read_if_its_planner_cannot_be_asked(default, uri):
    rows = dd.read_sql_table("totals", uri, "id", npartitions=2, engine_kwargs={"echo": False})
    with pytest.raises(ValueError, match="you are reading"):
        rows.to_sql("orders", uri, if_exists="replace", compute=False)


@pytest.fixture(scope="module")
def with_functions():
    with postgres() as blank:
        uri = blank.format("owner")
        execute(uri, "create table orders as select generate_series(1, 40) as id")
        execute(uri, "create table other as select * from orders")
        body = "language sql volatile as 'select * from orders'"
        execute(uri, f"create function listed() returns setof orders {body}")
        execute(uri, "create view whole as select * from listed()")
        body = "begin if n <= 30 then return false; end if; return exists(select listed()); end"
        execute(uri, f"create function known(n int) returns bool language plpgsql as '{body}'")
        execute(uri, "create view late as select id, known(id) from other")
        yield uri


@pytest.mark.parametrize("view", ["whole", "late"])
@pytest.mark.parametrize("engine", [None, {"isolation_level": "AUTOCOMMIT"}])
def test_a_table_that_a_function_reads_is_not_emptied(default, with_functions, view, engine):
    rows = dd.read_sql_table(view, with_functions, "id", npartitions=4, engine_kwargs=engine)
    with pytest.raises(ValueError, match="you are reading"):
        rows.to_sql("orders", with_functions, if_exists="replace", engine_kwargs=engine)
    assert execute(with_functions, "select count(*) from orders") == [(40,)]


def test_a_functions_rows_may_replace_another_table(default, with_functions):
    rows = dd.read_sql_table("whole", with_functions, "id", npartitions=2)
    for _ in range(2):  # so that it is there to be replaced
        rows.to_sql("copy", with_functions, if_exists="replace")
    assert execute(with_functions, "select count(*) from copy") == [(40,)]
