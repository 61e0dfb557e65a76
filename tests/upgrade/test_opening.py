"""A state folder is upgraded whole or not at all, and alike wherever that is done."""

import contextlib
import sqlite3
import subprocess
import sys

import pytest

from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.journal import FORMAT_VERSION, Journal
from tests.upgrade.test_old_folders import unpack

KILLED_AT_THE_LAST_ROW = """
import os, sys
from slackwater.former import state
from slackwater.runtime.scheduler.state.journal import Journal

def upgraded(*given, real=state.upgraded):
    yield from real(*given)
    os._exit(9)

state.upgraded = upgraded
Journal(sys.argv[1])
"""


def execute(folder, statement):
    with contextlib.closing(sqlite3.connect(folder / "journal.sqlite")) as database, database:
        return database.execute(statement).fetchall()


def opened(folder):
    with contextlib.closing(Journal(folder)) as journal:
        return list(journal.load())


@pytest.mark.parametrize("version", [1, 2, 3, "3-tiles", 4])
def test_a_kill_changes_nothing_and_nor_does_a_second_opening(tmp_path, version):
    for name in ("killed", "whole"):
        unpack(version, tmp_path / name)
    killed, whole = tmp_path / "killed" / "state", tmp_path / "whole" / "state"
    assert subprocess.run([sys.executable, "-c", KILLED_AT_THE_LAST_ROW, killed]).returncode == 9
    assert opened(killed) == opened(whole) == opened(whole)
    assert execute(killed, "PRAGMA user_version") == [(FORMAT_VERSION,)]


@pytest.mark.parametrize("version", [5, 6])
def test_a_folder_whose_rows_stand_is_closed_to_its_own_release(tmp_path, version):
    unpack(version, tmp_path)
    assert execute(state := tmp_path / "state", "PRAGMA user_version") == [(version,)]
    assert opened(state)
    assert execute(state, "PRAGMA user_version") == [(FORMAT_VERSION,)]


def test_a_damaged_folder_is_left_for_its_own_release_to_repair(tmp_path):
    unpack(4, tmp_path)
    execute(state := tmp_path / "state", "UPDATE entries SET checksum = 1 WHERE shelf = 4")
    before = execute(state, "SELECT * FROM entries")
    with pytest.raises(StartError, match="is damaged"):
        Journal(state)
    assert execute(state, "SELECT * FROM entries") == before
    assert execute(state, "PRAGMA user_version") == [(4,)]
