"""A result holds two files. One task closes the first, and a later one that is retried needs only
the second."""

import pytest


@pytest.mark.parametrize("closes", [False, True])
def test_the_output_keeps_its_rows(fleet, closes):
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
