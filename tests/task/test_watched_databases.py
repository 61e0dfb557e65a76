"""Harm that has come from watching statements to SQLite and DuckDB."""

import sqlite3
from contextlib import closing

import pytest

from tests.task.test_fence import first_run, is_stopped, worker
from tests.task.test_fenced_databases import TABLE, sqlite

__all__ = ["worker"]


def test_a_variable_that_is_deleted_after_a_query_is_freed(worker, tmp_path):
    pytest.importorskip("duckdb")
    draft, copy = tmp_path / "draft", tmp_path / "copy"

    def write():
        import duckdb

        file = draft.open("w")
        file.write("hello")
        duckdb.connect(config={"threads": 1}).execute("select 1")
        del file
        copy.write_text(draft.read_text())

    first_run(worker, write)
    assert copy.read_text() == "hello"


def test_a_second_run_does_not_replace_a_row_with_other_values(worker, tmp_path):
    sqlite(path := tmp_path / "rows.db", TABLE)
    tmp_path.joinpath("a.in").write_text("6")

    def load():
        files = list(tmp_path.glob("*.in"))
        total = sum(int(each.read_text()) for each in files)
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("insert or replace into t values (1, ?)", [total])
        for each in files:
            each.unlink()

    is_stopped(worker, load, first_run(worker, load))
    assert sqlite(path, "select * from t") == [(1, 6)]
