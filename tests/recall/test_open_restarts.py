"""Restarted scripts that still lose or repeat something."""

import os
import sqlite3
from contextlib import closing

import pytest

from .test_mixed_runs import shared_fleet, succeeds  # noqa: F401


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@bug("ended-script-runs-again")
def test_a_script_that_has_ended_does_not_run_again(succeeds, tmp_path):  # noqa: F811
    succeeds("__import__('atexit').register(lose)", "append(FOLDER / 'nights', 'done')")
    assert (tmp_path / "nights").read_text() == "done "


@bug("resumed-script-counts-what-is-left")
def test_a_task_for_each_item_that_a_table_counts(succeeds, tmp_path):  # noqa: F811
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("create table todo (a); insert into todo values (4)")
        is_done = succeeds(
            "import sqlite3",
            "def run(statement):",
            "    with contextlib.closing(sqlite3.connect(FOLDER / 'db')) as link, link:",
            "        return link.execute(statement).fetchall()",
            "for at in range(run('select a from todo')[0][0]):",
            "    client.submit(run, 'update todo set a = a - 1', pure=False).result()",
            "    if at == 1:",
            "        lose()",
        )
        assert not is_done or database.execute("select a from todo").fetchall() == [(0,)]


@bug("starting-over-repeats-a-random-name")
def test_a_file_that_is_named_after_the_time_is_written_once(succeeds, tmp_path):  # noqa: F811
    (tmp_path / "parts").mkdir()
    succeeds(
        "(FOLDER / 'total').write_text('')",
        "def write():",
        "    (FOLDER / 'parts' / str(__import__('time').time())).write_text('row')",
        "    (FOLDER / 'total').write_text('1')",
        "client.submit(write).result()",
        "lose()",
    )
    assert len(os.listdir(tmp_path / "parts")) == 1


@bug("set-up-clears-a-table-before-it-is-judged")
def test_set_up_that_clears_through_a_program_is_refused_in_time(succeeds, tmp_path):  # noqa: F811
    succeeds(
        "client.run(os.system, f'printf head > {FOLDER}/rows')",
        "with dask.annotate(once=True):",
        "    client.submit(append, FOLDER / 'rows', ' row').result()",
        "lose()",
    )
    assert (tmp_path / "rows").read_text() == "head row "


EMPTIES = """(FOLDER / 'total').write_text('')
client.submit((FOLDER / 'total').write_text, '1').result()"""


@bug("update-through-a-backup-is-repeated")
def test_a_task_that_adds_to_a_file_by_way_of_its_backup(succeeds, tmp_path):  # noqa: F811
    (tmp_path / "rows").write_text("head ")
    succeeds(
        EMPTIES,
        "def add(rows=FOLDER / 'rows'):",
        "    rows.write_text(rows.replace(FOLDER / 'backup').read_text() + 'row ')",
        "client.submit(add).result()",
        "lose()",
    )
    assert (tmp_path / "rows").read_text() == "head row "


@bug("harmless-restarts-are-refused")
def test_a_draft_with_a_random_name_that_another_task_renames(succeeds):  # noqa: F811
    assert succeeds(
        EMPTIES,
        "def draft():",
        "    (path := FOLDER / __import__('uuid').uuid4().hex).write_text('rows')",
        "    return path",
        "path = client.submit(draft).result()",
        "client.submit(path.replace, FOLDER / 'whole').result()",
        "lose()",
    )
