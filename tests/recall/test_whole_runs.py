"""A script that exits with 0 has left what one run of it would."""

import os
import sqlite3
from contextlib import closing

import pytest

from .test_clearing import server  # noqa: F401
from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401

WRITES_PARTS = """
import subprocess, time
parts, more = FOLDER / "parts", FOLDER / "more"
{}
def write():
    for folder in parts, more:
        folder.mkdir(exist_ok=True)
        for _ in range({}):
            (folder / f"{{time.time_ns()}}.csv").write_text("row")

client.submit(write).result()
lose()
"""
CLEARINGS = {
    "one by one": ("for each in FOLDER.glob('*/*.csv'): each.unlink()", 2),
    "by a program": ("subprocess.run(['rm', '-rf', parts, more], check=True)", 2),
    "if they are there": ("for each in parts, more: each.exists() and shutil.rmtree(each)", 600),
}


@pytest.mark.parametrize(("clearing", "count"), CLEARINGS.values(), ids=CLEARINGS)
def test_a_clearing_that_had_nothing_to_remove_counts(night, tmp_path, clearing, count):  # noqa: F811
    night(WRITES_PARTS.format(clearing, count), says=STARTS_OVER)
    assert len(list(tmp_path.glob("*/*.csv"))) == 2 * count


def test_one_that_would_leave_some_removes_none(night, tmp_path):  # noqa: F811
    clearing = "for each in parts.glob('*.csv'): each.unlink()"
    night(WRITES_PARTS.format(clearing, 2), status=125, says=UNCLEARED)
    assert len(list(tmp_path.glob("*/*.csv"))) == 4


def test_one_task_reads_a_count_and_another_writes_it(night, tmp_path):  # noqa: F811
    (tmp_path / "count").write_text("0")
    night(
        """
        (FOLDER / "other").unlink(missing_ok=True)
        client.submit((FOLDER / "other").touch).result()
        count = client.submit((FOLDER / "count").read_text).result()
        client.submit((FOLDER / "count").write_text, str(int(count) + 1)).result()
        lose()
        """,
        status=125,
        says=UNCLEARED,
    )
    assert (tmp_path / "count").read_text() == "1"


@pytest.mark.parametrize(("days", "says"), [("a", STARTS_OVER), ("ab", UNCLEARED)])
def test_what_it_removes_after_its_tasks_counts_while_it_stays_gone(night, tmp_path, days, says):  # noqa: F811
    night(
        f"""
        for day in {days!r}:
            client.submit(append, FOLDER / "stage", day).result()
            if day == "b":
                lose()
            (FOLDER / "stage").replace(FOLDER / day)
        client.submit(abs, 1).result()
        lose()
        """,
        status=125 * (says == UNCLEARED),
        says=says,
    )
    assert (tmp_path / "a").read_text() == "a "


def test_a_run_that_skips_a_half_finished_stage_is_no_success(night):  # noqa: F811
    night(
        """
        if not (FOLDER / "rows").exists():
            client.submit(append, FOLDER / "rows", 1).result()
            lose()
            client.submit(append, FOLDER / "rows", 2).result()
        """,
        status=125,
        says="it has ended before it came to all its tasks",
    )


def test_nor_is_one_that_starts_over_and_then_does_not_clear(night, tmp_path):  # noqa: F811
    night(
        """
        (FOLDER / "other").unlink(missing_ok=True)
        if RUN == 1:
            (FOLDER / "rows").unlink(missing_ok=True)
        client.submit(lambda: [append(FOLDER / each, 1) for each in ("other", "rows")]).result()
        lose()
        assert RUN == 3
        """,
        status=125,
        says=STARTS_OVER,
    )


COUNTS = """
import sqlite3, subprocess
def run(statement):
    with contextlib.closing(sqlite3.connect(FOLDER / "db")) as link, link:
        return link.execute(statement).fetchall()

left = slackwater.Variable(str(FOLDER))
def take():
    run("update todo set a = a - 1")
    (FOLDER / "left").write_text(str(count := run("select a from todo")[0][0]))
    left.set(count)

for at in range(int({})):
    client.submit(take, pure=False).result()
    if at == 1:
        lose()
"""
READERS = {
    "sqlite": "run('select a from todo')[0][0]",
    "program": "subprocess.check_output(['cat', FOLDER / 'left'])",
    "variable": "4 if RUN == 1 else left.get()",
}


@pytest.mark.parametrize("reader", READERS.values(), ids=READERS)
def test_it_does_not_go_by_what_its_tasks_have_left_to_do(night, tmp_path, reader):  # noqa: F811
    (tmp_path / "left").write_text("4")
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("create table todo (a); insert into todo values (4)")
    night(COUNTS.format(reader), status=125, says="it has read")
    assert (tmp_path / "left").read_text() == "2"


SETS_UP = """
def run(statement):
    with contextlib.closing(__import__({module!r}).connect({place!r})) as link, link:
        link.cursor().execute(statement)

client.run(run, "create table if not exists sales (a int)")
client.run(run, {statement!r})
with dask.annotate(once=True):
    client.submit(run, "insert into sales values (1)").result()
lose()
"""


@pytest.mark.parametrize("module", ["sqlite3", "psycopg2"])
@pytest.mark.parametrize("clears", [False, True])
def test_set_up_may_make_its_tasks_table_but_not_empty_it(night, tmp_path, server, module, clears):  # noqa: F811
    place = server if module == "psycopg2" else os.fspath(tmp_path / "db")
    statement = "delete from sales" if clears else "select 1"
    source = SETS_UP.format(module=module, place=place, statement=statement)
    night(source, status=125 * clears, says="would change" * clears)
    with closing(__import__(module).connect(place)) as link, link:
        (cursor := link.cursor()).execute("select * from sales")
        assert cursor.fetchall() == [(1,)]
        cursor.execute("drop table sales")


def test_set_up_may_add_a_line_to_its_tasks_log(night, tmp_path):  # noqa: F811
    night(
        """
        import logging

        def set_up():
            logging.getLogger(str(FOLDER)).handlers = [logging.FileHandler(FOLDER / "log")]
            logging.getLogger(str(FOLDER)).error("set up")

        def work():
            logging.getLogger(str(FOLDER)).error("line")
            append(FOLDER / "rows", "row")

        client.run(set_up)
        client.submit(work).result()
        lose()
        """
    )
    assert (tmp_path / "rows").read_text() == "row "


def test_a_listing_of_objects_that_its_tasks_have_taken_is_a_read(night):  # noqa: F811
    pytest.importorskip("botocore")
    night(
        """
        def bucket():
            from botocore import awsrequest, session

            place = "s3", "x", None, False, None, "http://127.0.0.1:1", "x", "x"
            s3 = session.Session().create_client(*place)
            answer = awsrequest.AWSResponse("", 200, {}, None), {}
            s3.meta.events.register("before-call", lambda **_: answer)
            return s3

        bucket().list_objects_v2(Bucket="lake", Prefix="inbox/")
        client.submit(lambda: bucket().delete_object(Bucket="lake", Key="inbox/a")).result()
        lose()
        """,
        status=125,
        says="it lists lake/inbox",
    )
