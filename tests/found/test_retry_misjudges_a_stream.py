"""A returned binary file can't be put back for a second run, and is not opened again."""

import gzip
import io
import os
import tarfile

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually

NO_SEEK = pytest.mark.xfail(strict=True, raises=OSError, reason="gzip always says that it can seek")
CLOSED = pytest.mark.xfail(strict=True, raises=ValueError, reason="it is not opened again")


def read_with_a_retry(fleet, opener, raises, closes=False):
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

    assert read_with_a_retry(fleet, opener, raises) == b"abc"


@pytest.mark.parametrize("raises", [False, True])
def test_gzip_of_what_can_only_read(fleet, raises):
    (path := fleet.folder / "rows.gz").write_bytes(gzip.compress(b"abc"))

    class Body:
        def __init__(self):
            self.read = path.open("rb").read

    assert read_with_a_retry(fleet, lambda: gzip.GzipFile(fileobj=Body()), raises) == b"abc"


@pytest.mark.parametrize("raises", [False, pytest.param(True, marks=NO_SEEK)])
def test_buffered_gzip_of_a_pipe(fleet, raises):
    def opener():
        source, sink = os.pipe()
        os.write(sink, gzip.compress(b"abc"))
        os.close(sink)
        return io.BufferedReader(gzip.GzipFile(fileobj=os.fdopen(source, "rb")))

    assert read_with_a_retry(fleet, opener, raises) == b"abc"


@pytest.mark.parametrize("raises", [False, pytest.param(True, marks=CLOSED)])
def test_a_closed_file_that_was_open_for_update(fleet, raises):
    (path := fleet.folder / "rows").write_bytes(b"abc")
    assert read_with_a_retry(fleet, lambda: path.open("r+b"), raises, closes=True) == b"abc"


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
