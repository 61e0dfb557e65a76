"""What files in memory and idle threads are charged."""

import contextlib
import os
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import wait
from tests.cluster.rig import MIB
from tests.deploy.processes import eventually

# A task must be charged only for what it has added to a file system in memory.


@pytest.fixture
def tmpfs(tmp_path_factory):
    """One that no other test fills or empties."""
    path = tmp_path_factory.mktemp("tmpfs")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", path]).returncode:
        pytest.skip("it takes root to mount a tmpfs")
    yield path
    subprocess.run(["umount", "-l", path], check=True)


@pytest.mark.parametrize("others", [0, 300 * MIB])
def test_programs_that_rewrite_one_file_are_not_charged_for_anothers(tmpfs, fleet, others):
    (source := fleet.folder / "source").write_bytes(bytes(2 * MIB))

    def train():
        for _ in range(200):
            subprocess.run(["cp", source, tmpfs / "checkpoint"], check=True)
            (tmpfs / "begun").touch()
            while not (tmpfs / "go").exists():
                time.sleep(0.01)
        return "trained"

    result = fleet.start(1).submit(train)
    eventually((tmpfs / "begun").exists)
    (tmpfs / "another").write_bytes(bytes(others))
    (tmpfs / "go").touch()
    assert result.result(120) == "trained"


@pytest.mark.parametrize("earlier", [0, 110 * MIB])
def test_a_line_added_to_a_log_does_not_count_as_the_whole_log(tmpfs, fleet, earlier):
    (tmpfs / "log").write_bytes(bytes(earlier))

    def work():
        with open(tmpfs / "log", "a") as log:
            log.write("begun")
        return len(b"x" * (140 * MIB))

    assert fleet.start(1).submit(work).result(60) == 140 * MIB


def test_what_is_added_to_an_older_file_still_counts(tmpfs, fleet):
    (tmpfs / "log").write_bytes(bytes(MIB))

    def work():
        for _ in range(110):
            subprocess.run(f"head -c {MIB} /dev/zero >> {tmpfs}/log", shell=True, check=True)
        return len(b"x" * (140 * MIB))

    client = fleet.start(1)
    task = client.submit(work)
    assert task.result(120) == 140 * MIB
    (explanation,) = client.ask("explain", name=task.key)
    assert "page" in [each["action"] for each in explanation["decisions"]]  # it would fit alone


# A task must not be charged for files in memory that it did not write.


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


@pytest.mark.parametrize("threads", [1, 32])
def test_small_tasks_run_beside_a_task_with_many_threads(fleet, threads):
    """Threads that only wait take no room from other tasks, even if the spill folder is full."""
    client = fleet.start(1, cap="512MiB", slots=2, flags=["--spill-limit=8MiB"])
    begun, over = fleet.folder / "begun", fleet.folder / "over"

    def poll(number):
        if number == threads - 1:
            begun.touch()
        deadline = time.monotonic() + 90
        while not over.exists() and time.monotonic() < deadline:
            time.sleep(0.1)

    def download():
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(poll, range(threads)))

    wait(parts := client.map(lambda _: os.urandom(6 * MIB), range(12)))
    long = client.submit(download)
    try:
        eventually(begun.exists)
        time.sleep(2)  # only so that a wrong report would have reached the scheduler
        heads = client.map(lambda part: part[: 2 * MIB], parts)
        assert [len(head.result(60)) for head in heads] == [2 * MIB] * 12
    finally:
        over.touch()
    long.result(60)
