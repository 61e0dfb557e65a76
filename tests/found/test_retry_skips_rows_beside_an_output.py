"""A result holds a generator, and perhaps a log. A task reads it, raises and is retried."""

import pytest

SPENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stays where it was left")


@pytest.mark.parametrize("has_log", [False, pytest.param(True, marks=SPENT)])
def test_the_retry_reads_every_row(fleet, has_log):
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
