"""Tasks share a file that stays in its process, and one of them raises before it touches it."""

import pytest

from slackwater import wait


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
