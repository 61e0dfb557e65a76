"""A second run of a task that takes a file, an iterator or a connection."""

import gzip
import io
import os
import sqlite3
import subprocess
import tarfile

import pytest
from core.desk import Desk

from slackwater import ResultDiverged, wait
from slackwater.core.scheduler.events import WorkerSpoke
from slackwater.protocol import workers
from slackwater.protocol.base import basis_of
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually

STAYS = pytest.mark.xfail(strict=True, raises=ResultDiverged, reason="no two stubs are equal")


@pytest.mark.parametrize("mode", ["r", pytest.param("r+", marks=STAYS)])
def test_it_is_opened_again(fleet, mode):
    """A task returns an open text file, and its worker is killed."""
    client, path = fleet.start(1), fleet.folder / "rows"
    path.write_text("a\nb\n")

    def row(file, number):
        file.seek(0)
        return file.readlines()[number]

    file = client.submit(open, path, mode)
    assert (first := client.submit(row, file, 0)).result(60) == "a\n"
    fleet.restart("w0")
    assert client.submit(row, file, 1).result(60) == "b\n"
    assert first.done()


def test_a_result_that_stays_in_its_process_is_kept():
    """A worker calls again while the scheduler still takes its first link for open."""
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 100, 7, basis_of([]), 1.0, stays=True)]))
    held = workers.Held(key, 2, 100, 7, basis_of([]), False, stays=True)
    hello = workers.Register("a", "a:1", 1, 1, 1 << 30, {}, [], [held], [], workers.Health())
    desk.handle(WorkerSpoke("again", [hello]))
    desk.wait(1)
    assert not desk.heard("again", workers.Free | workers.Run)
    assert desk.cluster.result(key).ready


@pytest.mark.parametrize("closes", [False, True])
def test_the_output_keeps_its_rows(fleet, closes):
    """A result holds two files. One task closes the first, and a later one that is retried
    needs only the second."""
    client, failed = fleet.start(1), fleet.folder / "failed"
    (source := fleet.folder / "source").write_bytes(b"head ")
    output = fleet.folder / "output"

    def copy(files):
        files[1].write(files[0].read())
        if closes:
            files[0].close()

    def finish(files):
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        files[1].write(b"tail")

    files = client.submit(lambda: (source.open("rb"), output.open("w+b", buffering=0)))
    client.submit(copy, files).result(60)
    error = client.submit(finish, files, retries=1).exception(60)
    assert (error, output.read_bytes()) == (None, b"head tail")


# A task reads a binary file that another returned, raises, and is tried again.


def read_with_a_retry(fleet, opener, closes=False):
    client, failed = fleet.start(1), fleet.folder / "failed"

    def read(file):
        rows = file.read()
        if closes:
            file.close()
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return rows

    return client.submit(read, client.submit(opener), retries=1).result(60)


@pytest.mark.parametrize("closes", [False, True])
def test_after_the_first_run_closed_it(fleet, closes):
    (path := fleet.folder / "rows").write_bytes(b"abc")
    assert read_with_a_retry(fleet, lambda: path.open("rb"), closes) == b"abc"


@pytest.mark.parametrize("is_streamed", [False, True])
def test_when_it_is_decompressed(fleet, is_streamed):
    (path := fleet.folder / "rows.gz").write_bytes(gzip.compress(b"abc"))

    def opener():
        if not is_streamed:
            return gzip.open(path)
        source, sink = os.pipe()
        os.write(sink, path.read_bytes())
        os.close(sink)
        return gzip.open(os.fdopen(source, "rb"))

    assert read_with_a_retry(fleet, opener) == b"abc"


# Tasks share an input that stays in its process, and one of them raises before it touches it.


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


# A returned binary file can't be put back for a second run, and is not opened again.


NO_SEEK = pytest.mark.xfail(strict=True, raises=OSError, reason="gzip always says that it can seek")
CLOSED = pytest.mark.xfail(strict=True, raises=ValueError, reason="it is not opened again")


def read_stream_with_a_retry(fleet, opener, raises, closes=False):
    client, failed = fleet.start(1), fleet.folder / "failed"

    def read(file):
        rows = file.read()
        if closes:
            file.close()
        if raises and not failed.exists():
            failed.touch()
            raise ConnectionError
        return rows

    return client.submit(read, client.submit(opener), retries=1).result(60)


@pytest.mark.parametrize("raises", [False, True])
def test_a_member_of_a_streamed_archive(fleet, raises):
    (rows := fleet.folder / "rows").write_bytes(b"abc")
    with tarfile.open(path := fleet.folder / "rows.tar.gz", "w:gz") as archive:
        archive.add(rows, "rows")

    def opener():
        stream = tarfile.open(path, "r|gz")  # noqa: SIM115
        return stream.extractfile(stream.next())

    assert read_stream_with_a_retry(fleet, opener, raises) == b"abc"


@pytest.mark.parametrize("raises", [False, True])
def test_gzip_of_what_can_only_read(fleet, raises):
    (path := fleet.folder / "rows.gz").write_bytes(gzip.compress(b"abc"))

    class Body:
        def __init__(self):
            self.read = path.open("rb").read

    assert read_stream_with_a_retry(fleet, lambda: gzip.GzipFile(fileobj=Body()), raises) == b"abc"


@pytest.mark.parametrize("raises", [False, pytest.param(True, marks=NO_SEEK)])
def test_buffered_gzip_of_a_pipe(fleet, raises):
    def opener():
        source, sink = os.pipe()
        os.write(sink, gzip.compress(b"abc"))
        os.close(sink)
        return io.BufferedReader(gzip.GzipFile(fileobj=os.fdopen(source, "rb")))

    assert read_stream_with_a_retry(fleet, opener, raises) == b"abc"


@pytest.mark.parametrize("raises", [False, pytest.param(True, marks=CLOSED)])
def test_a_closed_file_that_was_open_for_update(fleet, raises):
    (path := fleet.folder / "rows").write_bytes(b"abc")
    assert read_stream_with_a_retry(fleet, lambda: path.open("r+b"), raises, closes=True) == b"abc"


@pytest.mark.parametrize("closes", [False, pytest.param(True, marks=CLOSED)])
def test_a_closed_file_when_a_result_is_lost(fleet, closes):
    client = fleet.start(2, "--policies=none")
    (path := fleet.folder / "rows").write_bytes(bytes(1 << 20))

    def read(file):
        rows = file.read()
        if closes:
            file.close()
        return rows

    file = client.submit(lambda: path.open("rb"), workers=["w0"])
    rows = client.submit(read, file)
    longer = client.submit(lambda each: each + b"a", rows, workers=["w1"], allow_other_workers=True)
    wait(longer)
    del rows
    eventually(lambda: sum(map(len, client.has_what().values())) == 2)
    fleet.kill("w1")
    given_up(client, "w1")
    assert client.submit(len, longer).result(60) == (1 << 20) + 1


SPENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stays where it was left")


@pytest.mark.parametrize("has_log", [False, pytest.param(True, marks=SPENT)])
def test_the_retry_reads_every_row(fleet, has_log):
    """A result holds a generator, and perhaps a log. A task reads it, raises and is retried."""
    client, failed = fleet.start(1), fleet.folder / "failed"
    (source := fleet.folder / "source").write_text("a\nb\n")
    log = fleet.folder / "log"

    def read(files):
        rows = list(files[0])
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return rows

    def opener():
        return (line for line in source.open()), log.open("a") if has_log else None

    assert client.submit(read, client.submit(opener), retries=1).result(60) == ["a\n", "b\n"]


# Tasks use a file that another task has opened and returned.


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_what_is_written_reaches_the_file(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "log"
    file = client.submit(open, path, mode)
    client.submit(lambda file: print("row", file=file, flush=True), file).result(60)
    assert path.read_text() == "row\n"


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_a_retry_keeps_what_an_earlier_task_wrote(fleet, mode):
    client, path, failed = fleet.start(1), fleet.folder / "log", fleet.folder / "failed"

    def write(file, row):
        if row == b"b" and not failed.exists():
            failed.touch()
            raise ConnectionError
        file.write(row)
        file.flush()

    file = client.submit(open, path, mode)
    client.submit(write, file, b"a").result(60)
    wait(client.submit(write, file, b"b", retries=1), timeout=60)
    assert path.read_bytes() == b"ab"


@pytest.mark.parametrize("mode", ["r+", "r+b"])
def test_a_retry_reads_from_where_its_first_run_began(fleet, mode):
    client, path, failed = fleet.start(1), fleet.folder / "rows", fleet.folder / "failed"
    path.write_text("a\nb\nc\n")

    def count(file):
        first = next(file)
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return len([first, *file])

    assert client.submit(count, client.submit(open, path, mode), retries=1).result(60) == 3


# Tasks share a file that stays in its process, and one of them raises before it touches it.


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_no_record_is_read_twice(fleet, is_overtaken):
    client, path, failed = fleet.start(1), fleet.folder / "rows", fleet.folder / "failed"
    path.write_bytes(b"abc")

    def read(file, is_flaky):
        if is_flaky and not failed.exists():
            failed.touch()
            raise ConnectionError
        return file.read(1)

    file = client.submit(open, path, "rb")
    wait(first := client.submit(read, file, True), timeout=60)
    if not is_overtaken:
        first.retry()
        wait(first, timeout=60)
    wait(second := client.submit(read, file, False, pure=False), timeout=60)
    first.retry()
    wait(first, timeout=60)
    third = client.submit(read, file, False, pure=False)
    assert sorted(each.result(60) for each in (first, second, third)) == [b"a", b"b", b"c"]


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_a_retry_keeps_what_was_written_through_another_future(fleet, mode):
    client, path, failed = fleet.start(1), fleet.folder / "log", fleet.folder / "failed"

    def write(file, row):
        if row == b"b" and not failed.exists():
            failed.touch()
            raise ConnectionError
        file.write(row)
        file.flush()
        return file

    file = client.submit(open, path, mode)
    wait(headed := client.submit(write, file, b"a"), timeout=60)
    wait(second := client.submit(write, headed, b"b"), timeout=60)
    wait(client.submit(write, file, b"c"), timeout=60)
    second.retry()
    wait(second, timeout=60)
    assert path.read_bytes() == b"acb"


# A task's second run must not go on from where its first left a generator.


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("retries", [0, 1])
def test_after_an_error(fleet, retries, is_wrapped):
    client, failed = fleet.start(1), fleet.folder / "failed"

    def make():
        rows = (each for each in range(5))
        return {"rows": [rows]} if is_wrapped else rows

    def total(value):
        rows = value["rows"][0] if is_wrapped else value
        first = [next(rows), next(rows)]
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return [*first, *rows]

    rows = client.submit(make)
    future = client.submit(total, rows, retries=retries)
    wait(future, timeout=60)
    future.retry()
    assert future.result(60) == [0, 1, 2, 3, 4]


def test_after_its_result_was_let_go(fleet):
    client = fleet.start(2)
    rows = client.submit(lambda: (each for each in range(5)), workers=["w0"])
    listed = client.submit(list, rows)
    large = client.submit(lambda items: items * 1000, listed, workers=["w1"])
    wait(large, timeout=60)
    assert "list-" in str(client.has_what())
    del listed
    eventually(lambda: "list-" not in str(client.has_what()))
    fleet.restart("w1")
    assert large.result(60) == [0, 1, 2, 3, 4] * 1000


def test_tasks_share_one_as_on_one_machine(fleet):
    client = fleet.start(1)
    rows = client.submit(lambda: (each for each in range(5)))
    assert [client.submit(next, rows, pure=False).result(60) for _ in range(3)] == [0, 1, 2]


def test_a_file_that_tasks_write_to_is_not_opened_again(fleet):
    client, path, failed = fleet.start(1), fleet.folder / "log", fleet.folder / "failed"

    def write(file, text):
        if text == "b" and not failed.exists():
            failed.touch()
            raise ConnectionError
        print(text, file=file, flush=True)

    file = client.submit(open, path, "w")
    for text in "ab":
        client.submit(write, file, text, retries=1).result(60)
    assert path.read_text() == "a\nb\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only iterators are made again")
def test_after_an_error_with_a_pipe(fleet):
    client, failed = fleet.start(1), fleet.folder / "failed"

    def read(child):
        first = child.stdout.readline()
        if not failed.exists():
            failed.touch()
            raise ConnectionError
        return first + child.stdout.read()

    def start():
        child = subprocess.Popen(["printf", "a\nb\n"], stdout=subprocess.PIPE)
        child.wait()
        return child

    assert client.submit(read, client.submit(start), retries=1).result(60) == b"a\nb\n"
