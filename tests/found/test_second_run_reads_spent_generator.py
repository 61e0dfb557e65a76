"""A task's second run must not go on from where its first left a generator."""

import subprocess

import pytest

from slackwater import wait
from tests.deploy.processes import eventually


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
