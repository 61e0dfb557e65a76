"""What tasks write to a file that `client.run` opened must all be there."""

import os

import pytest

from slackwater import get_worker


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


@pytest.mark.xfail(strict=True, reason="a bare descriptor at its file's end has one position")
def test_each_process_has_its_own_position_in_a_bare_descriptor(fleet):
    client, path = fleet.start(1), fleet.folder / "records"

    def open_records(dask_worker):
        dask_worker.records = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(dask_worker.records, b"0123")

    client.run(open_records)
    client.submit(lambda: os.lseek(get_worker().records, 1, os.SEEK_SET)).result(60)
    found = client.run(lambda dask_worker: os.lseek(dask_worker.records, 0, os.SEEK_CUR))
    assert list(found.values()) == [4]
