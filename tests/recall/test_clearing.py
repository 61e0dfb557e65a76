"""A script starts over only if it clears all that its tasks have changed."""

import os
import sqlite3
import tempfile
from contextlib import closing

import pytest

from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401

WRITERS = {
    "append": "append(FOLDER / 'ledger', 'row')",
    "at the end": "file = open(FOLDER / 'ledger', 'r+'); file.read(); print('row', file=file)",
    "rewritten": "(FOLDER / 'ledger').write_text((FOLDER / 'ledger').read_text() + 'row')",
    "written afresh": "(FOLDER / 'ledger').write_text('head row')",
    "by way of a backup": "old = (FOLDER / 'ledger').replace(FOLDER / 'old').read_text(); "
    "(FOLDER / 'ledger').write_text(old + 'row')",
    "left open": "os.write(os.open(FOLDER / 'ledger', os.O_WRONLY | os.O_APPEND), b'row')",
}


@pytest.mark.parametrize("writer", WRITERS.values(), ids=WRITERS)
def test_one_clearing_is_no_cause_to_repeat_another_append(night, tmp_path, writer):  # noqa: F811
    (tmp_path / "ledger").write_text("head ")
    night(
        f"""
        def write():
            append(FOLDER / "rows", "row")
            {writer}

        (FOLDER / "rows").write_text("head ")
        client.submit(write).result()
        lose()
        """,
        status=125,
        says=UNCLEARED,
    )
    for name in "rows", "ledger":
        assert (tmp_path / name).read_text().split() == ["head", "row"]


def test_it_starts_over_if_it_clears_them_all(night, tmp_path):  # noqa: F811
    for name in "emptied", "removed":
        (tmp_path / name).write_text("old ")
    paths = [tmp_path / each for each in ("out/a", "out/b", "emptied", "removed")]
    night(
        f"""
        def write():
            logging = __import__("logging")
            logging.FileHandler(FOLDER / "log").emit(logging.makeLogRecord(dict(msg="line")))
            for path in {list(map(str, paths))}:
                append(path, "row")

        shutil.rmtree(FOLDER / "out", ignore_errors=True)
        (FOLDER / "out").mkdir()
        (FOLDER / "emptied").write_text("")
        (FOLDER / "removed").unlink()
        client.submit(write).result()
        lose()
        """,
        says=STARTS_OVER,
    )
    assert {each.read_text() for each in paths} == {"row "}


KEEPING = {
    "header if it is missing": (
        "rows.exists() or rows.write_text('head '); (FOLDER / 'out').write_text('')",
        "",
    ),
    "rewritten afterwards": ("append(rows, 'head')", "rows.write_text(rows.read_text())"),
}


@pytest.mark.parametrize(("before", "after"), KEEPING.values(), ids=KEEPING)
def test_a_write_that_may_keep_the_rows_is_no_clearing(night, tmp_path, before, after):  # noqa: F811
    night(
        f"""
        rows = FOLDER / "rows"
        {before}
        client.submit(lambda: (append(rows, "row"), (FOLDER / "out").write_text("x"))).result()
        {after}
        lose()
        """,
        status=125,
        says=UNCLEARED,
    )
    assert (tmp_path / "rows").read_text() == "head row "


def test_nor_is_one_to_sqlite(night, tmp_path):  # noqa: F811
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("create table rows (a); create table runs (a)")
        night(
            """
            def insert(table):
                link = __import__("sqlite3").connect(FOLDER / "db")
                link.executescript(f"insert into {table} values (1)").connection.close()

            insert("runs")
            client.submit(insert, "rows").result()
            lose()
            """,
            status=125,
            says=UNCLEARED,
        )
        assert database.execute("select * from rows").fetchall() == [(1,)]


@pytest.mark.parametrize("how", ["unlink", "rename"])
def test_files_behind_a_link_that_it_repoints_are_written_again(night, tmp_path, how):  # noqa: F811
    night(
        f"""
        (FOLDER / str(RUN)).mkdir()
        if "{how}" == "unlink":
            (FOLDER / "current").unlink(missing_ok=True)
            (FOLDER / "current").symlink_to(str(RUN))
        else:
            (FOLDER / f"next{{RUN}}").symlink_to(str(RUN))
            (FOLDER / f"next{{RUN}}").replace(FOLDER / "current")
        repeatable((FOLDER / "current" / "part").write_text, "row")
        lose()
        """,
        says=STARTS_OVER,
    )
    assert os.listdir(tmp_path / "current") == ["part"]


@pytest.mark.parametrize("clearing", ["rows.unlink(missing_ok=True)", "rows.write_text('')"])
def test_so_are_those_in_shared_memory(night, clearing):  # noqa: F811
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        night(
            f"""
            rows = pathlib.Path({folder!r}, "rows")
            {clearing}
            client.submit(append, rows, "row").result()
            lose()
            assert rows.read_text() == "row "
            """,
            says=STARTS_OVER,
        )


def test_so_is_an_answer_from_an_input_that_it_has_removed(night, tmp_path):  # noqa: F811
    night(
        """
        shutil.rmtree(FOLDER / "in", ignore_errors=True)
        (FOLDER / "in").mkdir()
        (FOLDER / "in" / str(RUN)).write_text("row")
        listed = client.submit(os.listdir, FOLDER / "in").result()
        lose()
        assert listed == [str(RUN)]
        """
    )


def test_a_task_that_has_appended_and_waits_for_its_script_is_not_repeated(night, tmp_path):  # noqa: F811
    night(
        """
        def load():
            append(FOLDER / "rows", "row")
            slackwater.Event(str(FOLDER)).wait()

        loading = client.submit(load)
        while not ((FOLDER / "rows").exists() and (FOLDER / "rows").read_text()):
            os.sched_yield()
        lose()
        slackwater.Event(str(FOLDER)).set()
        loading.result()
        """,
        status=125,
        says="was stopped after a side effect",
    )
    assert (tmp_path / "rows").read_text() == "row "


@pytest.fixture(scope="module")
def server():
    pytest.importorskip("psycopg2"), pytest.importorskip("sqlalchemy")
    from tests.libraries.databases import postgres

    with postgres() as uri:
        yield uri.format("owner").replace("+psycopg2", "")


INSERT = "insert into rows values (1)"
STATEMENTS = {
    "both cleared": ("truncate other; delete from rows", INSERT, STARTS_OVER),
    "another cleared": ("drop table if exists scratch", INSERT, UNCLEARED),
    "some cleared": ("delete from rows where a = 2", INSERT, UNCLEARED),
    "script's function": ("select clear()", INSERT, UNCLEARED),
    "task's function": ("truncate rows", "select add()", UNCLEARED),
    "another read": ("select count(*) from other", INSERT, ""),
    "read": ("select count(*) from rows", INSERT, UNCLEARED),
    "made if missing": ("create table if not exists rows (a int)", INSERT, ""),
    "task's own table": ("truncate rows", f"{INSERT}; create table new as table rows", UNCLEARED),
}


@pytest.mark.parametrize(("own", "tasks", "says"), STATEMENTS.values(), ids=STATEMENTS)
def test_tables_are_told_apart(night, server, own, tasks, says):  # noqa: F811
    import psycopg2

    with closing(psycopg2.connect(server)) as link, link.cursor() as cursor:
        link.autocommit = True
        cursor.execute(
            "drop schema public cascade; create schema public;"
            "create table rows (a int); create table other (a int);"
            "create function clear() returns void as 'delete from rows' language sql;"
            f"create function add() returns void as '{INSERT}' language sql"
        )
        night(
            f"""
            def run(statement):
                with contextlib.closing(__import__("psycopg2").connect({server!r})) as link, link:
                    link.cursor().execute(statement)

            run({own!r})
            client.submit(run, {tasks!r}).result()
            lose()
            """,
            status=125 * (says == UNCLEARED),
            says=says,
        )
        cursor.execute("select * from rows")
        assert cursor.fetchall() == [(1,)]
