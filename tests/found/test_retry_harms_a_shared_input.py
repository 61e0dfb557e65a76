"""Tasks share an input that stays in its process, and one of them raises before it touches it."""

import sqlite3

import pytest

from slackwater import wait


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_a_retry_keeps_what_a_later_task_wrote(fleet, mode):
    client, path, failed = fleet.start(1), fleet.folder / "log", fleet.folder / "failed"

    def write(file, row):
        if row == b"b" and not failed.exists():
            failed.touch()
            raise ConnectionError
        file.write(row)
        file.flush()

    file = client.submit(open, path, mode)
    client.submit(write, file, b"a").result(60)
    wait(second := client.submit(write, file, b"b"), timeout=60)
    client.submit(write, file, b"c").result(60)
    second.retry()
    second.result(60)
    assert path.read_bytes() == b"acb"


@pytest.mark.parametrize("has_cursor", [False, True])
def test_a_retry_keeps_a_connection(fleet, has_cursor):
    client, failed = fleet.start(1), fleet.folder / "failed"

    def connect():
        connection = sqlite3.connect(":memory:", check_same_thread=False)
        connection.execute("create table rows (number)")
        return connection, connection.cursor() if has_cursor else connection

    def add(database):
        database[1].execute("insert into rows values (1)")

    def count(database):
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return database[1].execute("select count(*) from rows").fetchone()[0]

    database = client.submit(connect)
    (added := client.submit(add, database)).result(60)
    assert client.submit(count, database, retries=1).result(60) == 1
    assert added.done()


@pytest.mark.parametrize("mode", ["r+b", "rb"])
def test_a_retry_keeps_a_file_that_tasks_seek_in(fleet, mode):
    client, path, failed = fleet.start(1), fleet.folder / "rows", fleet.folder / "failed"
    path.write_bytes(b"abc")

    def read(file, position):
        if position == 2 and not failed.exists():
            failed.touch()
            raise ConnectionError
        file.seek(position)
        return file.read(1)

    file = client.submit(open, path, mode)
    assert (first := client.submit(read, file, 1)).result(60) == b"b"
    wait(second := client.submit(read, file, 2), timeout=60)
    second.retry()
    assert second.result(60) == b"c"
    assert first.done()
