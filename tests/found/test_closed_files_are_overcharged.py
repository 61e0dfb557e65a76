"""A task must not be charged for files in memory that it did not write."""

import contextlib
import sqlite3
import subprocess
import time

import pytest

from tests.cluster.rig import MIB
from tests.deploy.processes import eventually


@pytest.fixture
def tmpfs(tmp_path_factory):
    """One that no other test fills or empties."""
    path = tmp_path_factory.mktemp("tmpfs")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", path]).returncode:
        pytest.skip("it takes root to mount a tmpfs")
    yield path
    subprocess.run(["umount", "-l", path], check=True)


@pytest.mark.parametrize("others", [0, 300 * MIB])
def test_a_small_checkpoint_is_not_charged_for_anothers_file(tmpfs, fleet, others):
    def train():
        for _ in range(400):
            (tmpfs / "checkpoint").write_bytes(bytes(MIB))
            (tmpfs / "begun").touch()
            while not (tmpfs / "go").exists():
                time.sleep(0.01)
        return "trained"

    result = fleet.start(1).submit(train)
    eventually((tmpfs / "begun").exists)
    (tmpfs / "another").write_bytes(bytes(others))
    (tmpfs / "go").touch()
    assert result.result(60) == "trained"


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_a_database_that_was_only_read_does_not_count_once_closed(tmpfs, fleet, mode):
    with contextlib.closing(sqlite3.connect(tmpfs / "rows")) as database, database:
        database.execute("create table rows(content)")
        database.executemany("insert into rows values(?)", [(bytes(MIB),)] * 110)

    def read():
        database = sqlite3.connect(f"file:{tmpfs}/rows?mode={mode}", uri=True)
        (count,) = database.execute("select count(*) from rows").fetchone()
        database.close()
        return count, len(b"x" * (140 * MIB))

    assert fleet.start(1).submit(read).result(60) == (110, 140 * MIB)
