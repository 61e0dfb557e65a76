"""Stops the journal before every statement and in every write, and opens what would be left."""

import contextlib
import random
import shutil
import sqlite3

import pytest
import uvloop

from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state import journal as journal_module
from slackwater.runtime.scheduler.state import journal_tail
from slackwater.runtime.scheduler.state.journal import Journal
from tests.runtime.test_journal import reload, write_now

DATABASE, LOG, COUNT = "journal.sqlite", "journal.sqlite-wal", "written"
SECTOR = 512


@pytest.fixture(autouse=True)
def never_idle(monkeypatch):
    monkeypatch.setattr(journal_module, "RETRY_SECONDS", 600)
    monkeypatch.setattr(journal_tail, "MOST_BYTES", 6_000)


def torn(rng, before, after):
    """Only some of its sectors have reached the disk."""
    before, share = before.ljust(len(after), b"\0"), rng.choice([0.5, 0.98])
    starts = range(0, len(after), SECTOR)
    return b"".join((after if rng.random() < share else before)[at : at + SECTOR] for at in starts)


def remains(rng, before, after):
    """Of a kill before a statement, and of a loss of power as it commits or checkpoints."""
    yield before
    if before[LOG] != after[LOG]:
        yield before | {LOG: torn(rng, before[LOG], after[LOG])}
    if before[DATABASE] != after[DATABASE]:
        yield before | {LOG: after[LOG], DATABASE: torn(rng, before[DATABASE], after[DATABASE])}


@pytest.mark.parametrize("seed", range(3))
def test_any_crash_leaves_whole_writes_and_all_that_were_confirmed(tmp_path, seed):
    rng, folder, states, moments = random.Random(seed), tmp_path / "state", [[]], []

    def note(*_):
        files = {name: (folder / name).read_bytes() for name in (DATABASE, LOG, COUNT)}
        if (len(states) - 1, files) not in moments[-1:]:
            moments.append((len(states) - 1, files))

    with contextlib.closing(Journal(folder)) as journal:
        journal._database.execute("PRAGMA wal_autocheckpoint = 20").fetchall()
        journal._database.set_trace_callback(note)
        for _ in range(20):
            rows, entries = states[-1].copy(), []
            for _ in range(rng.randint(1, 4)):
                place = rng.randrange(2), rng.randrange(3)
                if rng.random() < 0.3:
                    entries.append((*place, None))
                    rows = [row for row in rows if row[:2] != place]
                else:
                    entries.append((*place, rng.randbytes(int(2 ** rng.uniform(0, 13)))))
                    rows.append(entries[-1])
            write_now(journal, entries)
            states.append(rows)
        note()
    states.append(states[-1])
    for number, (confirmed, before) in enumerate(moments):
        for kind, files in enumerate(remains(rng, before, moments[number : number + 2][-1][1])):
            (copy := tmp_path / f"{number}-{kind}").mkdir()
            for name, data in files.items():
                (copy / name).write_bytes(data)
            found = reload(copy)
            assert found in states[confirmed : confirmed + 2]
            assert reload(copy) == found  # now that its tail has been filed
            shutil.rmtree(copy)


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE tail SET checksum = checksum + 1 WHERE number = 2",
        "UPDATE tail SET number = 9 WHERE number = 2",
        "DELETE FROM tail WHERE number = 1",
        "DELETE FROM tail WHERE number = 2",
        "DELETE FROM tail WHERE number = 3",
    ],
)
def test_a_damaged_tail_is_refused_after_a_crash_and_mended_before_one(tmp_path, damage):
    rows = [(0, name, b"row") for name in range(3)]
    with contextlib.closing(Journal(folder := tmp_path / "state")) as journal:
        for row in rows:
            write_now(journal, [row])
        with contextlib.closing(sqlite3.connect(folder / DATABASE)) as database, database:
            assert database.execute(damage).rowcount == 1
        for name in (DATABASE, LOG, COUNT):
            (tmp_path / name).write_bytes((folder / name).read_bytes())
        with pytest.raises(StartError, match="is damaged"):
            reload(tmp_path)
        uvloop.run(journal.flush())
        assert list(journal.load()) == rows
