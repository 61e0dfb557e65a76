"""A second run changes no older table."""

import shutil
import sqlite3
import sys
from contextlib import closing
from functools import partial

import pytest
from task.second_runs import STOPPED, files_in, first_run, new_process, outcome, second_run, worker

from slackwater.protocol.base import Fence

__all__ = ["worker"]

TABLE = "create table if not exists t (k integer primary key, v int)"
ROW = "insert into t values (1, 1)"
OTHER_ROW = "insert into t values (null, 2)"
FENCES = pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])


def sqlite(path, *statements):
    with closing(sqlite3.connect(path)) as database, database:
        return [database.execute(each).fetchall() for each in statements][-1]


def dump(path):
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return list(database.iterdump())


def script(path, text):
    with closing(sqlite3.connect(":memory:")) as database:
        database.executescript(f"attach '{path}' as a; {text}")


def through_sqlalchemy(path, statement):
    import sqlalchemy

    with sqlalchemy.create_engine(f"sqlite:///{path}").begin() as connection:
        connection.exec_driver_sql(statement)


@pytest.fixture(params=["delete", "wal"])
def older(request, tmp_path):
    sqlite(path := tmp_path / "rows.db", f"pragma journal_mode = {request.param}", TABLE, ROW)
    return path


CHANGES = {
    "insert": lambda path: sqlite(path, OTHER_ROW),
    "update": lambda path: sqlite(path, "update t set v = v + 1"),
    "upsert": lambda path: sqlite(path, "insert or replace into t select 1, v + 1 from t"),
    "refill": lambda path: sqlite(path, "delete from t", ROW),
    "rebuild": lambda path: sqlite(path, "drop table t", "create table t as select 2 k"),
    "new table": lambda path: sqlite(path, "create table u (n)"),
    "no journal": lambda path: sqlite(path, "pragma journal_mode = off", OTHER_ROW),
    "kept journal": lambda path: sqlite(path, "pragma journal_mode = persist", OTHER_ROW),
    "attached": lambda path: script(path, "insert into a.t values (null, 2)"),
    "sqlalchemy": lambda path: through_sqlalchemy(path, OTHER_ROW),
}


@FENCES
@pytest.mark.parametrize("name", CHANGES)
def test_it_is_stopped_before_it_changes_sqlite(older, name, fence):
    assert second_run(partial(CHANGES[name], older), fence, partial(dump, older)) == STOPPED


@FENCES
def test_it_may_send_statements_that_change_nothing(older, fence):
    idle = "insert or ignore into t values (1, 1)", "delete from t where v < 0"
    idle += "drop index if exists absent", "create temp table draft as select * from t"
    deed = partial(sqlite, older, TABLE, *idle, "select * from draft")
    assert second_run(deed, fence, partial(dump, older)) == [(1, 1)]


@FENCES
def test_it_may_read_rows_that_a_killed_writer_left_in_the_log(tmp_path, fence):
    with closing(sqlite3.connect(tmp_path / "open.db")) as database:
        database.executescript(f"pragma journal_mode = wal; {TABLE}; {ROW}")
        for each in list(tmp_path.iterdir()):
            shutil.copy(each, each.with_stem("left"))
    path = tmp_path / "left.db"
    assert second_run(partial(sqlite, path, "delete from t"), fence, int) == STOPPED
    assert second_run(partial(sqlite, path, "select * from t"), fence, int) == [(1, 1)]
    assert sqlite(path, "select * from t") == [(1, 1)]


def test_it_may_fill_a_new_database_and_a_fresh_copy(older):
    def fill():
        sqlite(new := older.with_name("new.db"), "pragma journal_mode = wal", TABLE, ROW)
        copy = shutil.copy(older, older.with_name("copy.db"))
        return [sqlite(each, OTHER_ROW, "select count(*) from t") for each in (new, copy)]

    assert second_run(fill, Fence.REPLAY, partial(files_in, older.parent)) == [[(2,)]] * 2
    assert second_run(fill, Fence.ON, partial(dump, older)) == [[(2,)]] * 2


def test_a_replay_may_remove_its_database_and_make_it_again(worker, older):
    def remake():
        older.unlink()
        return sqlite(older, "pragma journal_mode = wal", TABLE, ROW, "select * from t")

    value, fence = first_run(worker, remake)
    with closing(sqlite3.connect(older)) as other:  # whose rows stay in the log
        other.executescript(OTHER_ROW)
        assert second_run(remake, fence, partial(dump, older)) == value


def test_it_may_refill_a_temporary_table_that_an_earlier_task_made(worker, older):
    def connect():
        sys.kept_database = sqlite3.connect(older)
        sys.kept_database.execute("create temp table Wanted (n)")

    first_run(worker, connect)
    refill = "delete from wanted"
    assert outcome(worker, lambda: sys.kept_database.execute(refill).rowcount, Fence.ON) == 0


def duck(path, *steps):
    import duckdb

    with duckdb.connect(path, config={"threads": 1}) as database:
        for step in steps:
            step(database) if callable(step) else database.execute(step)
        return database.execute("from t").fetchall()


DUCKDBS_CHANGES = {
    "delete": "delete from t",
    "rebuild": "create or replace table t as select n + 1 n from t",
    "bulk": "insert into t from range(300000)",
    "append": lambda database: database.append("t", database.sql("from t").df()),
    "relation": lambda database: database.table("t").insert([1]),
}


@FENCES
@pytest.mark.parametrize("name", [None, *DUCKDBS_CHANGES])
def test_it_may_read_duckdb_but_not_change_it(tmp_path, name, fence):
    pytest.importorskip("duckdb")
    duck(path := tmp_path / "rows.db", "create table t as select 1 n")
    deed = partial(duck, path, DUCKDBS_CHANGES.get(name, "select 1"))
    assert second_run(deed, fence, partial(duck, path)) == (STOPPED if name else [(1,)])


def test_a_replay_may_fill_a_new_file_of_duckdbs(tmp_path):
    pytest.importorskip("duckdb")
    steps = "create table t as select 1 n", f"copy t to '{tmp_path}/t.csv'", "checkpoint"
    deed = partial(duck, tmp_path / "rows.db", *steps)
    assert second_run(deed, Fence.REPLAY, partial(files_in, tmp_path)) == [(1,)]


def test_a_bare_driver_changes_only_tables_that_it_has_made():
    psycopg2 = pytest.importorskip("psycopg2")
    from tests.libraries.databases import execute, postgres

    def create_or_empty(table):
        with closing(psycopg2.connect(uri.replace("+psycopg2", ""))) as connection:
            connection.autocommit, cursor = True, connection.cursor()
            try:
                cursor.execute("drop table if exists absent")
                cursor.execute(f"create table {table} (n int)")
            finally:
                cursor.execute(f"truncate {table}")

    with postgres() as server, new_process() as worker:
        execute(uri := server.format("owner"), "create table t as select 1")
        assert outcome(worker, partial(create_or_empty, "draft"), Fence.ON) is None
        assert worker.end.had_effect and worker.end.sent
        assert outcome(worker, partial(create_or_empty, "t"), Fence.ON) == STOPPED
        assert execute(uri, "select * from t") == [(1,)]
