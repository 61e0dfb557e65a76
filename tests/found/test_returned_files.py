"""Tasks use a file that another task has opened and returned."""

import pytest

from slackwater import wait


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
