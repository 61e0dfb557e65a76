"""Files that set-up opened and tasks use."""

import ctypes
import fcntl
import os
import subprocess
import sys
import time

import numpy as np
import pytest

from slackwater import WorkerPlugin, get_worker


@pytest.mark.parametrize("reads", [False, True])
def test_arrays_that_tasks_add_after_a_read_are_kept(fleet, reads):
    """Arrays that tasks add to a file of set-up must all be there, though a task has read it."""
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open("w+b")

    def add(number):
        file = get_worker().rows
        np.array([number]).tofile(file)
        if reads:
            file.seek(0)
            np.fromfile(file, int)

    client.run(open_rows)
    for number in range(6):
        client.submit(add, number).result(60)
        if number % 2:
            client.run(int)  # which replaces the task process
    assert np.fromfile(path, int).tolist() == list(range(6))


# What tasks write to a file that `client.run` opened must all be there.


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_task_processes_keep_each_others_rows(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open(mode, buffering=1)

    client.run(open_rows)
    for row in "abc":
        client.submit(lambda row: get_worker().rows.write(f"{row}\n"), row).result(60)
        client.run(int)  # which replaces the task process
    assert path.read_text().split() == ["a", "b", "c"]


@pytest.mark.parametrize("buffering", [0, -1])
def test_slots_read_and_add_to_one_file_at_once(fleet, buffering):
    client, path = fleet.start(1, slots=3), fleet.folder / "records"
    records = [b"%9d\n" % number for number in range(5000)]

    def open_records(dask_worker):
        dask_worker.records = path.open("w+b", buffering=buffering)
        dask_worker.records.write(b"".join(records))
        dask_worker.records.flush()

    def copy(first):
        file = get_worker().records
        for number in range(first, 5000, 10):
            file.seek(10 * number)
            record = file.read(10)
            file.seek(0, os.SEEK_END)
            file.write(record)
            file.flush()

    client.run(open_records)
    client.gather(client.map(copy, range(10)))
    assert sorted(path.read_bytes().splitlines(keepends=True)) == sorted(2 * records)


def test_a_task_writes_where_it_has_sought(fleet):
    client, path = fleet.start(1), fleet.folder / "records"
    path.write_bytes(b"....")

    def put(at):
        file = get_worker().records
        file.seek(at)
        file.write(b"%d" % at)
        file.flush()

    client.run(lambda dask_worker: setattr(dask_worker, "records", path.open("r+b")))
    client.gather(client.map(put, [1, 3, 4]))
    assert path.read_bytes() == b".1.34"


def test_each_process_has_its_own_position_in_a_bare_descriptor(fleet):
    client, path = fleet.start(1), fleet.folder / "records"

    def open_records(dask_worker):
        dask_worker.records = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(dask_worker.records, b"0123")

    client.run(open_records)
    client.submit(lambda: os.lseek(get_worker().records, 1, os.SEEK_SET)).result(60)
    found = client.run(lambda dask_worker: os.lseek(dask_worker.records, 0, os.SEEK_CUR))
    assert list(found.values()) == [4]


RECORDS = [b"%9d\n" % number for number in range(3000)]


def test_slots_read_and_add_through_a_bare_descriptor_at_once(fleet):
    client, path = fleet.start(1, slots=3), fleet.folder / "records"

    def open_records(dask_worker):
        dask_worker.records = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(dask_worker.records, b"".join(RECORDS))

    def copy(first):
        file = get_worker().records
        for number in range(first, len(RECORDS), 10):
            os.lseek(file, 10 * number, os.SEEK_SET)
            record = os.read(file, 10)
            os.lseek(file, 0, os.SEEK_END)
            os.write(file, record)

    client.run(open_records)
    client.gather(client.map(copy, range(10)))
    assert sorted(path.read_bytes().splitlines(keepends=True)) == sorted(2 * RECORDS)


def test_slots_read_and_add_through_a_c_librarys_stream_at_once(fleet):
    client, path = fleet.start(1, slots=3), fleet.folder / "records"
    path.write_bytes(b"".join(RECORDS))

    def open_records(dask_worker):
        dask_worker.libc = libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        dask_worker.records = ctypes.c_void_p(libc.fopen(bytes(path), b"r+"))

    def copy(first):
        libc, file, record = get_worker().libc, get_worker().records, ctypes.c_buffer(10)
        for number in range(first, len(RECORDS), 10):
            libc.fseek(file, ctypes.c_long(10 * number), os.SEEK_SET)
            libc.fread(record, 1, 10, file)
            libc.fseek(file, ctypes.c_long(0), os.SEEK_END)
            libc.fwrite(record, 1, 10, file)
            libc.fflush(file)

    client.run(open_records)
    client.gather(client.map(copy, range(10)))
    assert sorted(path.read_bytes().splitlines(keepends=True)) == sorted(2 * RECORDS)


@pytest.mark.parametrize("way", ["write", "tofile"])
def test_rows_follow_each_other_from_the_middle_of_a_bare_descriptor(fleet, way):
    client, path = fleet.start(1), fleet.folder / "records"
    path.write_bytes(b".....")

    def put(row):
        if way == "write":
            return os.write(get_worker().records, row)
        with open(get_worker().records, "r+b", closefd=False) as file:
            return np.frombuffer(row, "u1").tofile(file)

    client.run(lambda dask_worker: setattr(dask_worker, "records", os.open(path, os.O_RDWR)))
    for row in b"a", b"b", b"c":
        client.submit(put, row).result(60)
        client.run(int)  # which replaces the task process
    assert path.read_bytes() == b"abc.."


def test_slots_that_place_their_records_in_a_growing_file_keep_their_places(fleet):
    client, path = fleet.start(1, slots=3), fleet.folder / "records"

    def put(first):
        for number in range(first, len(RECORDS), 3):
            (file := get_worker().records).seek(10 * number)
            file.write(RECORDS[number][:4])
            file.write(RECORDS[number][4:])

    client.run(lambda dask_worker: setattr(dask_worker, "records", path.open("w+b", buffering=0)))
    client.gather(client.map(put, range(3)))
    assert path.read_bytes() == b"".join(RECORDS)


@pytest.mark.parametrize("lock", ["lockf", "flock"])
def test_a_lock_on_the_file_lasts_until_it_is_released(fleet, lock):
    client, path = fleet.start(1), fleet.folder / "count"
    path.write_text("7")
    probe = f"import fcntl; fcntl.{lock}(open({str(path)!r}, 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"

    def is_locked():
        return bool(subprocess.run([sys.executable, "-c", probe], capture_output=True).returncode)

    def count():
        getattr(fcntl, lock)(file := get_worker().count, fcntl.LOCK_EX)
        file.seek(0)
        found = file.read(), is_locked()
        getattr(fcntl, lock)(file, fcntl.LOCK_UN)
        return *found, is_locked()

    client.run(lambda dask_worker: setattr(dask_worker, "count", path.open("r+")))
    assert client.submit(count).result(60) == ("7", True, False)


@pytest.mark.parametrize("mode", ["wb", "w+b"])
@pytest.mark.parametrize("looks_back", [False, True])
def test_rows_that_tasks_add_after_a_seek_are_kept(fleet, mode, looks_back):
    """Rows that tasks add to a file of set-up must all be there, however they reached its end."""
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open(mode)

    def add(number):
        file, row = get_worker().rows, np.array([number])
        if not looks_back:
            return row.tofile(file)
        end = file.tell()
        file.seek(0)
        file.seek(end)
        file.write(row.tobytes())
        return file.flush()

    client.run(open_rows)
    for number in range(6):
        client.submit(add, number).result(60)
        if number % 2:
            client.run(int)  # which replaces the task process
    assert np.fromfile(path, int).tolist() == list(range(6))


# Two slots write to a file that set-up left open, and each finds its data where it put them.


def interleave(fleet, open_file, begin, end):
    """One task begins, another begins and ends, and then the first ends."""
    client, folder = fleet.start(1, cap="1GiB", slots=2), fleet.folder
    client.run(lambda dask_worker: setattr(dask_worker, "file", open_file()))

    def await_mark(name):
        deadline = time.monotonic() + 50
        while not (folder / name).exists():
            assert time.monotonic() < deadline
            time.sleep(0.01)

    def first():
        begin(get_worker().file, 0)
        (folder / "begun").touch()
        await_mark("passed")
        end(get_worker().file, 0)

    def second():
        await_mark("begun")
        begin(get_worker().file, 1)
        end(get_worker().file, 1)
        (folder / "passed").touch()

    for each in [client.submit(first), client.submit(second)]:
        each.result(60)


@pytest.mark.parametrize("way", ["write", "tofile"])
def test_two_arrays_stay_in_the_region_that_their_task_sought(fleet, way):
    path = fleet.folder / "regions"

    def add(file, number):
        array = np.full(2, number + 1, "u1")
        array.tofile(file) if way == "tofile" else file.write(array.tobytes())
        file.flush()

    def begin(file, number):
        file.seek(1 + 4 * number)
        add(file, number)

    interleave(fleet, lambda: path.open("w+b"), begin, add)
    assert list(path.read_bytes()) == [0, 1, 1, 1, 1, 2, 2, 2, 2]


@pytest.mark.parametrize("way", ["write", "program"])
def test_rows_added_at_the_end_of_a_bare_descriptor_follow_each_other(fleet, way):
    path = fleet.folder / "rows"

    def add(file, number):
        if way == "write":
            os.write(file, b"%d\n" % number)
        else:
            subprocess.run(["echo", str(number)], stdout=file, check=True)

    def go_to_end(file, _):
        os.lseek(file, 0, os.SEEK_END)

    interleave(fleet, lambda: os.open(path, os.O_RDWR | os.O_CREAT), go_to_end, add)
    assert path.read_text().split() == ["1", "0"]


@pytest.mark.parametrize("seeks", [False, True])
def test_records_that_are_padded_by_a_seek_keep_their_slots(fleet, seeks):
    """A task's seek past the end of a file that set-up opened holds for the next task."""
    path = fleet.folder / "records"

    class Records(WorkerPlugin):
        name = "records"

        def setup(self, worker):
            self.file = path.open("w+b")

    def add(record):
        file = get_worker().plugins["records"].file
        file.write(record)
        file.seek(6, os.SEEK_CUR) if seeks else file.write(bytes(6))
        file.flush()

    client = fleet.start(1)
    client.register_plugin(Records())
    for record in b"aa", b"bb", b"cc":
        client.submit(add, record).result(60)
    assert path.read_bytes().rstrip(b"\0") == bytes(6).join([b"aa", b"bb", b"cc"])
