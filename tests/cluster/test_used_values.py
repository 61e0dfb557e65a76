"""A second run of a task that takes a file, an iterator or a connection."""

import gzip
import inspect
import io
import os
import sqlite3
import subprocess
import sys
import tarfile
import tempfile

import dask
import pytest
from core.desk import Desk

from slackwater import DataLost, ResultDiverged, wait
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol import workers
from slackwater.protocol.base import basis_of
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually


def is_refused(future):
    error = future.exception(60)
    return isinstance(error, ResultDiverged) and "may have used up the result of" in str(error)


@pytest.mark.parametrize("mode", ["r", "r+"])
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
    if mode == "r":
        assert client.submit(row, file, 1).result(60) == "b\n"
    else:  # the first reader may have moved in it
        assert isinstance(client.submit(row, file, 1).exception(60), ResultDiverged)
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
    assert is_refused(client.submit(finish, files, retries=1))
    client.submit(finish, files, pure=False).result(60)
    assert output.read_bytes() == b"head tail"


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
    assert is_refused(second)
    client.submit(write, file, b"b", pure=False).result(60)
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
    assert is_refused(counted := client.submit(count, database, retries=1))
    assert "raised ConnectionError" in str(counted.exception())
    assert client.submit(count, database, pure=False).result(60) == 1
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
    assert is_refused(second)
    assert client.submit(read, file, 2, pure=False).result(60) == b"c"
    assert first.done()


# A returned binary file can't be put back for a second run, and is not opened again.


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


@pytest.mark.parametrize("raises", [False, True])
def test_buffered_gzip_of_a_pipe(fleet, raises):
    def opener():
        source, sink = os.pipe()
        os.write(sink, gzip.compress(b"abc"))
        os.close(sink)
        return io.BufferedReader(gzip.GzipFile(fileobj=os.fdopen(source, "rb")))

    assert read_stream_with_a_retry(fleet, opener, raises) == b"abc"


@pytest.mark.parametrize("raises", [False, True])
def test_a_closed_file_that_was_open_for_update(fleet, raises):
    (path := fleet.folder / "rows").write_bytes(b"abc")
    assert read_stream_with_a_retry(fleet, lambda: path.open("r+b"), raises, closes=True) == b"abc"


@pytest.mark.parametrize("closes", [False, True])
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


@pytest.mark.parametrize("has_log", [False, True])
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
    assert is_refused(client.submit(write, file, b"b", retries=1))
    assert path.read_bytes() == b"a"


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
    if is_overtaken:
        assert is_refused(first)
    records = client.gather([second, third] if is_overtaken else [first, second, third])
    assert records == [b"a", b"b", b"c"][: len(records)]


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
    assert isinstance(second.exception(60), ResultDiverged)
    assert path.read_bytes() == b"ac"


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
    client.submit(write, file, "a", retries=1).result(60)
    assert is_refused(client.submit(write, file, "b", retries=1))
    assert path.read_text() == "a\n"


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


def test_after_errors_with_a_reader_that_is_no_iterator(client, tmp_path):
    class Reader:
        def __init__(self, start):
            rows = (start + each for each in range(2))
            self.read = lambda: list(rows)

    def read(readers):
        rows = [each.read() for each in readers]
        if len(os.listdir(tmp_path)) < 2:
            os.close(tempfile.mkstemp(dir=tmp_path)[0])
            raise ConnectionError
        return rows

    inner = client.submit(Reader, 10)
    outer = client.submit(lambda reader: [reader], inner)
    assert client.submit(read, outer, retries=2).result(60) == [[10, 11]]


@pytest.mark.parametrize("then", ["flush", "close"])
def test_a_retry_fails_and_leaves_an_open_file_that_its_task_wrote_to(client, tmp_path, then):
    def write(file):
        file.write("first run, and longer" if (fails := not failed.exists()) else "second")
        if fails:
            getattr(file, then)()
            failed.touch()
            raise ConnectionError
        file.close()

    failed, path = tmp_path / "failed", tmp_path / "rows"
    with pytest.raises(DataLost):
        client.submit(write, client.submit(open, path, "w"), retries=1).result(60)
    assert path.read_text() == "first run, and longer"


def test_a_retry_keeps_the_rows_that_others_wrote_to_a_cached_file(fleet):
    client, out, failed = fleet.start(1), fleet.folder / "out", fleet.folder / "failed"
    module = fleet.folder / "sink.py"
    module.write_text(f"import functools\nget = functools.cache(lambda: open({str(out)!r}, 'w'))")
    client.upload_file(str(module))

    def write(file, row):
        if row == 2 and not failed.exists():
            failed.touch()
            raise ConnectionError
        print(row, file=file, flush=True)

    for row in range(4):
        file = client.submit(lambda: __import__("sink").get(), pure=False)
        client.submit(write, file, row, retries=1).result(60)
    assert out.read_text() == "0\n1\n2\n3\n"


def connect():
    return sqlite3.connect(":memory:", check_same_thread=False)


def test_tasks_that_share_a_repeatable_value_may_be_retried(client, tmp_path):
    def select(number, connection):
        if not (failed := tmp_path / str(number)).exists():
            failed.touch()
            raise ConnectionError
        return connection.execute("select ?", [number]).fetchone()[0]

    with dask.annotate(repeatable=True):
        connection = client.submit(connect)
    futures = client.map(select, range(9), connection=connection, retries=1)
    assert client.gather(futures) == list(range(9))


@pytest.mark.parametrize("is_repeatable", [False, True])
def test_a_lost_connection_is_opened_again_if_any_will_do(fleet, is_repeatable):
    def select(connection):
        return connection.execute("select 3").fetchone()[0]

    client = fleet.start(1)
    with dask.annotate(repeatable=is_repeatable):
        connection = client.submit(connect)
    assert (first := client.submit(select, connection)).result(60) == 3
    fleet.restart("w0")
    second = client.submit(select, connection, pure=False)
    if is_repeatable:
        assert client.gather([first, second]) == [3, 3]
    else:
        with pytest.raises(ResultDiverged, match="repeatable"):
            second.result(60)


def test_a_lost_file_is_not_emptied(fleet):
    def write(file, text):
        print(text, file=file, flush=True)

    client, path = fleet.start(1), fleet.folder / "log"
    file = client.submit(open, path, "w")
    wait(client.submit(write, file, "a"), timeout=60)
    fleet.restart("w0")
    assert isinstance(client.submit(write, file, "b").exception(60), ResultDiverged)
    assert path.read_text() == "a\n"


def test_distributed_goes_on_with_a_shared_stream_and_so_loses_a_row(client, tmp_path):
    """It has no way to tell this from a connection either, so it can let a retry use those."""

    def take(rows):
        row = next(rows)
        if row == 1 and not failed.exists():
            failed.touch()
            raise ConnectionError
        return row

    def read(client):
        rows = client.submit(lambda: (each for each in range(9)))
        first = client.submit(take, rows, pure=False)
        assert first.result(60) == 0
        return client.submit(take, rows, retries=1, pure=False)

    distributed, failed = pytest.importorskip("distributed"), tmp_path / "failed"
    assert is_refused(read(client))
    script = "import pickle, sys, distributed\n" + inspect.cleandoc("""
        with distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address=None) as client:
            print(pickle.load(sys.stdin.buffer)(client).result(60))
        """)
    failed.unlink()
    command, sent = [sys.executable, "-c", script], distributed.protocol.pickle.dumps(read)
    assert subprocess.run(command, input=sent, capture_output=True, check=True).stdout == b"2\n"
