"""A task reads a binary file that another returned, raises, and is tried again."""

import gzip
import os

import pytest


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
