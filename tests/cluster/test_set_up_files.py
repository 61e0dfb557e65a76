"""A file that set-up opened has the right bytes, or its task fails and says what to do."""

import fcntl
import gzip
import os
import sqlite3
import subprocess
import sys
from functools import partial

import numpy as np
import pytest

from slackwater import WorkerPlugin, get_worker

ROWS = [f"{number:99}\n" for number in range(600)]


def leave_open(client, open_file):
    client.run(lambda dask_worker: setattr(dask_worker, "file", open_file()))


def complaint(future):
    error = future.exception(60)
    return " ".join([str(error), *getattr(error, "__notes__", ())])


def add(first):
    for row in ROWS[first::6]:
        get_worker().file.write(row)


def add_all(client):
    client.gather(client.map(add, range(3)))
    client.run(int)  # which replaces the task processes
    client.gather(client.map(add, range(3, 6)))


@pytest.mark.parametrize("mode", ["w", "a", "a+"])
def test_rows_are_whole_and_follow_one_header(fleet, mode):
    client, path = fleet.start(1, slots=3), fleet.folder / "rows"

    def begin():
        (file := path.open(mode)).write("header\n")
        return file

    leave_open(client, begin)
    add_all(client)
    header, *rows = path.read_text().splitlines(keepends=True)
    assert header == "header\n" and sorted(rows) == ROWS


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_tasks_add_whole_records_to_a_binary_file(fleet, mode):
    client, path = fleet.start(1, slots=3), fleet.folder / "rows"
    leave_open(client, lambda: path.open(mode))
    client.gather(client.map(lambda row: get_worker().file.write(row.encode()), ROWS[:20]))
    assert sorted(path.read_text().splitlines(keepends=True)) == ROWS[:20]


@pytest.mark.parametrize("stays_open", [False, True])
def test_no_repeat_empties_a_plugins_file(fleet, stays_open):
    client, path = fleet.start(1, slots=3), fleet.folder / "rows"

    class Log(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            worker.file = path.open("w")
            if not stays_open:
                with worker.file:
                    worker.file.write("header\n")
                worker.file = path.open("a")

        def teardown(self, worker):
            with worker.file:
                worker.file.write("footer\n")

    client.register_plugin(Log())
    add_all(client)
    fleet.stop("w0")
    *rows, footer = path.read_text().splitlines(keepends=True)
    assert footer == "footer\n" and sorted(rows) == ROWS + ["header\n"] * (not stays_open)


def test_a_plugin_for_each_process_fails_rather_than_empty_its_file(fleet):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Log(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            path.write_text("header")

    client.register_plugin(Log(), name="log")
    text = complaint(client.submit(int))
    assert "the plugin log failed: FileExistsError" in text and "scope = 'worker'" in text
    assert path.read_text() == "header"


OVERWRITERS = {
    "w+": (lambda path: path.open("w+b"), lambda file: file.write(b"row")),
    "unbuffered": (lambda path: path.open("r+b", buffering=0), lambda file: file.write(b"row")),
    "bare": (lambda path: os.open(path, os.O_RDWR), lambda file: os.write(file, b"row")),
    "bare output": (lambda path: os.open(path, os.O_WRONLY), lambda file: os.write(file, b"row")),
    "gzip": (partial(gzip.open, mode="wt"), lambda file: print(1, file=file, flush=True)),
    "buffered gzip": (partial(gzip.open, mode="wb"), lambda file: file.write(b"row")),
    "seek": (lambda path: path.open("wb"), lambda file: file.seek(5)),
    "tell": (lambda path: path.open("wb"), lambda file: file.tell()),
    "tofile": (lambda path: path.open("wb"), lambda file: np.ones(1).tofile(file)),
}


@pytest.mark.parametrize("way", OVERWRITERS)
def test_a_task_that_could_overwrite_anothers_bytes_fails(fleet, way):
    client, path = fleet.start(1), fleet.folder / "rows"
    path.touch()
    open_file, write = OVERWRITERS[way]
    leave_open(client, lambda: open_file(path))
    text = complaint(client.submit(lambda: write(get_worker().file)))
    assert str(path) in text and "scope = 'process'" in text
    assert client.submit(abs, -1).result(60) == 1


@pytest.mark.parametrize("mode", ["by name", "wb", "ab"])
def test_a_librarys_writer_that_has_one_file_for_the_worker_refuses_tasks_rows(fleet, mode):
    """The parent's teardown would write an index that lacks them."""
    client, path = fleet.start(1, cap="1GiB"), fleet.folder / "rows.parquet"

    class Writer(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            import pyarrow.parquet

            worker.rows = pyarrow.table({"row": [1]})
            worker.sink = path if mode == "by name" else path.open(mode)
            worker.file = pyarrow.parquet.ParquetWriter(worker.sink, worker.rows.schema)

        def teardown(self, worker):
            worker.file.close()

    client.register_plugin(Writer())
    text = complaint(client.submit(lambda: get_worker().file.write_table(get_worker().rows)))
    assert str(path) in text and "scope = 'process'" in text


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND])
def test_slots_read_one_descriptor_at_once(fleet, flags):
    client, path = fleet.start(1, slots=3), fleet.folder / "rows"
    path.write_text("".join(ROWS))

    def read(_):
        file = get_worker().file
        places = (os.lseek(file, 100 * at, os.SEEK_SET) for at in range(len(ROWS)))
        return [os.read(file, 100).decode() for _ in places]

    leave_open(client, lambda: os.open(path, flags))
    assert client.gather(client.map(read, range(12))) == 12 * [ROWS]
    found = client.run(lambda dask_worker: os.lseek(dask_worker.file, 0, os.SEEK_CUR))
    assert list(found.values()) == [0]


def test_slots_place_their_records_if_each_process_opens_the_file(fleet):
    client, path = fleet.start(1, slots=3), fleet.folder / "rows"
    path.touch()

    class Records(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            worker.file = path.open("r+")

    def put(first):
        for number in range(first, len(ROWS), 3):
            get_worker().file.seek(100 * number)
            get_worker().file.write(ROWS[number])

    client.register_plugin(Records())
    client.gather(client.map(put, range(3)))
    assert path.read_text() == "".join(ROWS)


def test_tasks_write_to_a_database_that_set_up_opened(fleet):
    client, path = fleet.start(1, slots=2), fleet.folder / "rows.db"

    def connect():
        database = sqlite3.connect(path, isolation_level=None, timeout=60)
        return database.execute("create table rows(row)").connection

    def insert(row):
        get_worker().file.execute("insert into rows values(?)", [row])

    leave_open(client, connect)
    client.gather(client.map(insert, range(20)))
    assert sqlite3.connect(path).execute("select sum(row) from rows").fetchone() == (190,)


@pytest.mark.parametrize(("lock", "mode"), [("lockf", "a+"), ("flock", "r+")])
def test_a_lock_on_the_file_lasts_until_it_is_released(fleet, lock, mode):
    client, path = fleet.start(1), fleet.folder / "count"
    path.write_text("7")
    probe = f"import fcntl; fcntl.{lock}(open({str(path)!r}, 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"

    def is_locked():
        return bool(subprocess.run([sys.executable, "-c", probe], capture_output=True).returncode)

    def count():
        getattr(fcntl, lock)(file := get_worker().file, fcntl.LOCK_EX)
        file.seek(0)
        found = file.read(), is_locked()
        getattr(fcntl, lock)(file, fcntl.LOCK_UN)
        return *found, is_locked()

    leave_open(client, lambda: path.open(mode))
    assert client.submit(count).result(60) == ("7", True, False)
