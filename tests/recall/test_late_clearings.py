"""A clearing counts wherever it comes before the tasks, unless that thing has been used first."""

import os
import shutil
import subprocess
from contextlib import closing

import pytest

from slackwater.client.leftovers import Digests, Leftovers
from slackwater.protocol.changes import path_digest, with_folders
from slackwater.task.effects.statements import tables_read_by

from .test_clearing import server  # noqa: F401
from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401

USES = {
    "trimmed": "rows.write_text(rows.read_text()[-100:])",
    "by a program": "rows.write_text(os.popen(f'cat {rows}').read())",
    "put aside": "rows.replace(FOLDER / 'old'); append(rows, 'head')",
}
USES_THEN_CLEARS = """
rows = FOLDER / "rows"
{}
client.submit(append, rows, "row").result()
{}
lose()
"""


@pytest.mark.parametrize("how", USES)
def test_what_it_uses_before_it_clears_it_is_not_used_twice(night, tmp_path, how):  # noqa: F811
    (tmp_path / "rows").write_text("head ")
    night(USES_THEN_CLEARS.format(USES[how], ""), status=125, says=UNCLEARED)
    assert (tmp_path / "rows").read_text() == "head row "
    assert all(each.read_text() == "head " for each in tmp_path.glob("*old"))


def test_nor_by_a_run_that_starts_over_at_once(night, tmp_path):  # noqa: F811
    (tmp_path / "rows").write_text("head ")
    source = USES_THEN_CLEARS.format(USES["trimmed"], "append(rows, 'end')")
    night(source, status=125, says=STARTS_OVER)
    assert (tmp_path / "rows").read_text() == "head row end "


def test_nor_by_a_task(night, tmp_path):  # noqa: F811
    (tmp_path / "rows").write_text("head ")
    first = "rows.write_text(client.submit(rows.read_text).result())"
    night(USES_THEN_CLEARS.format(first, ""), status=125, says=STARTS_OVER)
    assert (tmp_path / "rows").read_text() == "head row "


@pytest.mark.parametrize("clearing", ["clear()", "client.run(clear)"])
def test_it_may_read_what_has_been_cleared_and_written_again(night, tmp_path, clearing):  # noqa: F811
    (tmp_path / "rows").write_text("old ")
    first = f"clear = lambda: rows.write_text('head '); {clearing}"
    night(
        USES_THEN_CLEARS.format(
            first,
            "assert rows.read_text() == client.submit(rows.read_text).result() == 'head row '",
        ),
        says=STARTS_OVER,
    )


@pytest.mark.parametrize(
    ("count", "says"),
    [("run(QUERY)", UNCLEARED), ("client.submit(run, QUERY).result()", STARTS_OVER)],
)
def test_a_table_that_is_read_before_it_is_emptied_is_kept(night, server, count, says):  # noqa: F811
    import psycopg2

    with closing(psycopg2.connect(server)) as link, link.cursor() as cursor:
        link.autocommit = True
        cursor.execute("drop table if exists runs; create table runs as select 0 as a")
        night(
            f"""
            def run(statement):
                with contextlib.closing(__import__("psycopg2").connect({server!r})) as link, link:
                    (cursor := link.cursor()).execute(statement)
                    return cursor.description and cursor.fetchone()[0]

            QUERY = "select a from runs"
            count = {count}
            run("truncate runs")
            client.submit(run, f"insert into runs values ({{count + 1}})").result()
            lose()
            """,
            status=125,
            says=says,
        )
        cursor.execute("table runs")
        assert cursor.fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("statement", "reads"),
    [
        ("SELECT * FROM a JOIN public.t USING (id)", True),
        ("insert into old select * from a, t", True),
        ("create table old as table t", True),
        ("copy t to stdout", True),
        ("select t from settings", False),
        ("delete from t; drop table t; truncate table t; copy t from stdin", False),
    ],
)
def test_which_statements_read_a_table(statement, reads):
    assert ("t" in tables_read_by(statement, "postgresql")) == reads


def test_each_stage_may_clear_a_folder_that_was_missing_at_first(night, tmp_path):  # noqa: F811
    night(
        """
        for stage in FOLDER / "a", FOLDER / "b":
            if stage.exists():
                shutil.rmtree(stage)
            stage.mkdir()
            client.submit(append, stage / "rows", "row").result()
            assert (stage / "rows").read_text() == "row "
        lose()
        """,
        says=STARTS_OVER,
    )
    assert [each.read_text() for each in tmp_path.glob("*/rows")] == ["row "] * 2


def test_a_run_that_only_notes_its_removals_sends_no_task(night, tmp_path):  # noqa: F811
    runs = night(
        """
        def write(name):
            ran(name)
            append(FOLDER / name, "row")

        (FOLDER / "a").unlink(missing_ok=True)
        client.submit(write, "a").result()
        if RUN > 1:
            client.submit(write, "new").result()
        client.submit(write, "b").result()
        lose()
        """,
        status=125,
        says=UNCLEARED,
    )
    assert runs == ["a", "b"] and (tmp_path / "a").read_text() == "row "


def test_a_folder_that_it_removes_last_of_all_is_gone(night, tmp_path):  # noqa: F811
    night(
        """
        (stage := FOLDER / "stage").mkdir()
        client.submit(append, stage / "rows", "row").result()
        shutil.rmtree(stage)
        lose()
        """,
        says=STARTS_OVER,
    )
    assert not (tmp_path / "stage").exists()


def test_it_may_remove_thousands_of_files_one_by_one(night, tmp_path):  # noqa: F811
    (tmp_path / "out").mkdir()
    night(
        """
        def write(part):
            for at in range(100):
                append(FOLDER / "out" / f"{part}.{at}", "row")

        for each in (FOLDER / "out").iterdir():
            each.unlink()
        client.gather(client.map(write, range(21)))
        lose()
        """,
        says=STARTS_OVER,
    )
    assert [each.read_text() for each in (tmp_path / "out").iterdir()] == ["row "] * 2100


@pytest.mark.parametrize(
    ("left", "summed"), [("/x/b", [b"/out/"]), ("/out/b", []), ("/out/c/d", [])]
)
def test_a_folder_stands_for_its_files_only_if_none_is_left(left, summed):
    listed = {}
    for name in b"/out/a", os.fsencode(left):
        own, *above = map(path_digest, with_folders(name))
        listed[b"".join(above)] = listed.get(b"".join(above), b"") + own
    leftovers, digests = Leftovers(lambda: listed), Digests()
    digests.has_overflowed = True
    leftovers.clear("/out/a")
    leftovers.sum_up(digests)
    assert digests.take() == b"".join(map(path_digest, summed))
    assert leftovers.has(left) and not leftovers.has("/out/a")


EMPTIES = b'#include <stdio.h>\nint main(int count, char **words) { return !fopen(words[1], "w"); }'


@pytest.mark.parametrize(
    "start", ["subprocess.call(line)", "os.waitpid(os.posix_spawn(line[0], line, {}), 0)"]
)
def test_a_static_program_of_its_set_up_is_held_back(night, tmp_path, start):  # noqa: F811
    build = [shutil.which("cc") or "false", "-static", "-xc", "-", "-o", tmp_path / "empty"]
    if subprocess.run(build, input=EMPTIES, check=False).returncode:
        pytest.skip("no static program can be built here")
    first = f"import subprocess; line = [FOLDER / 'empty', rows]; client.run(lambda: {start})"
    night(USES_THEN_CLEARS.format(first, ""), status=125, says="would change anything")
    assert (tmp_path / "rows").read_text() == "row "
