"""Damage to the tail costs what it would once filed: history is dropped, and the rest refused."""

import sqlite3
from contextlib import closing

import pytest

from slackwater.core.state.stored import EXPENDABLE
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.journal_tail import Tail

HISTORY, WORK = min(EXPENDABLE), max(EXPENDABLE) + 1
ROWS = [(HISTORY, 1, b"first job"), (WORK, 2, b"some work"), (HISTORY, 3, b"second job")]


def leave_damaged_tail(folder, blob):
    Journal(folder).close()
    path = folder / "journal.sqlite"
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        assert Tail(database, {}).append(1, ROWS)
    data = path.read_bytes()
    assert blob in data
    path.write_bytes(data.replace(blob, blob.upper()))


def test_damaged_history_is_dropped_alone(tmp_path):
    leave_damaged_tail(tmp_path, b"first job")
    for _ in ("from the tail", "once it is filed"):
        with closing(Journal(tmp_path)) as journal:
            assert list(journal.load()) == ROWS[1:]


def test_damaged_work_is_refused(tmp_path):
    leave_damaged_tail(tmp_path, b"some work")
    with pytest.raises(StartError, match="does not match its checksum"):
        Journal(tmp_path)
