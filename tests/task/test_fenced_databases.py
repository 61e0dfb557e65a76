"""Ordinary ways to keep an SQLite or DuckDB file, under the fence on second runs."""

import sqlite3
import sys
from contextlib import closing
from functools import partial

import cloudpickle
import pytest

from tests.task.test_fence import first_run, is_stopped, worker

__all__ = ["worker"]

TABLE = "create table if not exists t (k integer primary key, v int)"
ROW = "insert into t values (1, 1)"
OTHER_ROW = "insert or ignore into t values (2, 2)"


@pytest.fixture(autouse=True)
def _sent_by_value():
    cloudpickle.register_pickle_by_value(sys.modules[__name__])
    yield
    cloudpickle.unregister_pickle_by_value(sys.modules[__name__])


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def sqlite(path, *statements):
    with closing(sqlite3.connect(path)) as database, database:
        return [database.execute(each).fetchall() for each in statements][-1]


def duck(path, *steps):
    import duckdb

    with duckdb.connect(path, config={"threads": 1}) as database:
        for step in steps:
            step(database) if callable(step) else database.execute(step)
        return database.execute("from t").fetchall()


@pytest.fixture(params=["delete", "wal"])
def others(request, tmp_path):
    sqlite(path := tmp_path / "rows.db", f"pragma journal_mode = {request.param}", TABLE, ROW)
    return path


@open_bug("fence-stops-repeatable-updates")
def test_a_reader_may_send_statements_that_change_nothing(worker, others):
    idle = "insert or ignore into t values (1, 1)", "delete from t where v < 0"
    deed = partial(sqlite, others, TABLE, *idle, "drop index if exists absent")
    assert not is_stopped(worker, deed, first_run(worker, deed))


@pytest.mark.parametrize(
    "statements",
    [
        [OTHER_ROW],
        [OTHER_ROW, "rollback"],
        [f"{OTHER_ROW} returning k", "create table draft (n)"],
        ["create table draft (n)", OTHER_ROW],
        ["begin", "drop table t", "create table draft (n)"],
    ],
)
def test_it_is_stopped_if_one_does_change_something(worker, others, statements):
    assert is_stopped(worker, partial(sqlite, others, *statements))
    assert sqlite(others, "select * from t") == [(1, 1)]


def test_it_does_not_export_a_table_that_its_last_run_drained(worker, others):
    export = others.with_name("export")

    def drain():
        export.write_text(str(sqlite(others, "delete from t where v > 0 returning k")))

    own = first_run(worker, drain)
    sqlite(others, "create table later (n)")
    assert is_stopped(worker, drain, own)
    assert export.read_text() == "[(1,)]"


def test_it_does_not_add_rows_again_to_its_own_attached_file(worker, others):
    def copy():
        sqlite(own := others.with_name("own.db"), "create table if not exists kept (k)")
        sqlite(others, f"attach '{own}' as own", "insert into kept select k from t returning k")

    assert is_stopped(worker, copy, first_run(worker, copy))
    assert sqlite(others.with_name("own.db"), "select * from kept") == [(1,)]


@pytest.mark.parametrize("refills", [False, True])
@pytest.mark.parametrize(
    ("send", "table"), [(sqlite, "a.t"), (sqlite, "t"), (sqlite, "[a].[t]"), (duck, "a.t")]
)
def test_a_file_attached_to_memory_gets_its_rows_once(worker, tmp_path, send, table, refills):
    pytest.importorskip("duckdb")
    begin = (
        f"attach '{(path := tmp_path / 'rows.db')}' as a",
        "create table if not exists a.t (n int)",
    )
    add = [f"delete from {table}"] * refills + [f"insert into {table} values (1)"]
    deed = partial(send, ":memory:", *begin, *add, "create table t (n int)")
    assert is_stopped(worker, deed, first_run(worker, deed)) is not refills
    assert send(path, "select * from t") == [(1,)]


@open_bug("fence-misses-some-changes")
def test_a_script_that_attaches_a_file_adds_its_rows_once(worker, tmp_path):
    def add():
        with closing(sqlite3.connect(":memory:")) as database:
            table = "create table if not exists a.t (n int)"
            database.executescript(f"attach '{path}' as a; {table}; insert into a.t values (1)")

    path = tmp_path / "rows.db"
    is_stopped(worker, add, first_run(worker, add))
    assert sqlite(path, "select * from t") == [(1,)]


@pytest.mark.parametrize("source", ["kept", "shown"])
def test_its_own_lock_does_not_hide_what_a_view_reads(worker, tmp_path, source):
    sqlite(path := tmp_path / "rows.db", TABLE, ROW, "create view shown as select * from t")
    sqlite(path, "create table kept (k)")
    deed = partial(sqlite, path, "begin exclusive", f"select * from {source}", "delete from t", ROW)
    assert is_stopped(worker, deed, first_run(worker, deed)) == (source == "shown")


@pytest.mark.parametrize("name", ["'t 1'", "[t 1]", '"t 1"'])
def test_it_does_not_rebuild_an_oddly_named_table_from_itself(worker, tmp_path, name):
    def update():
        [(old,)] = sqlite(path, f"select n from{name}")
        sqlite(path, 'drop table "t 1"', f'create table "t 1" as select {old + 1} n')

    sqlite(path := tmp_path / "rows.db", 'create table "t 1" as select 1 n')
    assert is_stopped(worker, update, first_run(worker, update))
    assert sqlite(path, 'select * from "t 1"') == [(2,)]


def test_it_may_ask_whether_its_table_exists_before_it_refills_that(worker, tmp_path):
    ask = "select name from sqlite_master where type = 'table' and name = 't'"
    deed = partial(sqlite, tmp_path / "rows.db", ask, "drop table if exists t", TABLE, ROW)
    assert not is_stopped(worker, deed, first_run(worker, deed))


@pytest.mark.parametrize("is_in_memory", [False, True])
@pytest.mark.parametrize("method", ["append", "sql", "query", "executemany", "relation"])
def test_it_may_refill_its_table_in_duckdb(worker, tmp_path, method, is_in_memory):
    pytest.importorskip("duckdb")

    def add(database):
        if method == "append":
            database.append("t", database.sql("select 1").df())
        elif method == "relation":
            database.sql("select 1").insert_into("t")
        elif method == "executemany":
            database.executemany("insert into t values (?)", [[1]])
        else:
            getattr(database, method)("insert into t values (1)")

    def refill():
        path = ":memory:" if is_in_memory else tmp_path / "rows.db"
        tmp_path.joinpath("out").write_text(
            str(duck(path, "create or replace table t (n int)", add))
        )

    assert not is_stopped(worker, refill, first_run(worker, refill))
    assert tmp_path.joinpath("out").read_text() == "[(1,)]"


def test_a_refill_may_reset_its_tables_numbering(worker, tmp_path):
    table = "create table if not exists t (k integer primary key autoincrement)"
    refill = "delete from t", "delete from sqlite_sequence where name = 't'"
    deed = partial(sqlite, tmp_path / "rows.db", table, *refill, "insert into t default values")
    assert not is_stopped(worker, deed, first_run(worker, deed))
    assert sqlite(tmp_path / "rows.db", "select * from t") == [(1,)]


@pytest.mark.parametrize(
    "add",
    [
        lambda database: database.append("t", database.sql("from draft").df()),
        lambda database: database.sql("from draft").insert_into("t"),
        lambda database: database.table("t").insert([1]),
    ],
    ids=["append", "relation", "table"],
)
def test_it_does_not_add_rows_to_duckdb_again_without_sql(worker, tmp_path, add):
    pytest.importorskip("duckdb")
    duck(path := tmp_path / "rows.db", "create table t (n int)")
    deed = partial(duck, path, "create or replace table draft as select 1", add)
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert duck(path) == [(1,)]


def test_it_does_not_rebuild_a_table_from_itself_again(worker, tmp_path):
    pytest.importorskip("duckdb")
    duck(path := tmp_path / "rows.db", "create table t as select 1 n")
    deed = partial(duck, path, "create or replace table t as select n + 1 n from main.t")
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert duck(path) == [(2,)]


@pytest.mark.parametrize(
    "source",
    [
        *("t", "'t'", "[t]", "(t)", "main.[t]", "(select 1 a) b, t"),
        *("shown", "outer_view"),
    ],
)
def test_it_does_not_refill_a_table_from_one_that_its_last_run_emptied(worker, tmp_path, source):
    sqlite(path := tmp_path / "rows.db", TABLE, ROW, "create view shown as select * from t")
    sqlite(path, "create view outer_view as select * from shown")
    refill = "drop table if exists done", f"create table done as select k, v from {source}"
    deed = partial(sqlite, path, *refill, "delete from t")
    is_stopped(worker, deed, first_run(worker, deed))
    assert sqlite(path, "select * from done") == [(1, 1)]


@pytest.mark.parametrize("key", ["null", "1"])
def test_an_upsert_neither_adds_a_row_nor_counts_again(worker, others, key):
    def upsert():
        [(old,)] = sqlite(others, "select v from t") if key == "1" else [(0,)]
        sqlite(others, f"insert or replace into t values ({key}, {old + 1})")

    own, rows = first_run(worker, upsert), sqlite(others, "select * from t")
    assert is_stopped(worker, upsert, own)
    assert sqlite(others, "select * from t") == rows


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(
            ["insert or replace into t values (1, 1)"],
            marks=open_bug("fence-stops-repeatable-updates"),
        ),
        pytest.param(
            ["delete from t where k = 1", ROW], marks=open_bug("fence-stops-repeatable-updates")
        ),
    ],
)
def test_it_may_put_its_own_rows_in_place_again(worker, tmp_path, statements):
    deed = partial(sqlite, tmp_path / "rows.db", TABLE, *statements)
    assert not is_stopped(worker, deed, first_run(worker, deed))
