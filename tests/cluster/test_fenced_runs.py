"""A second run leaves what later tasks have written, and swallows none of their rows."""

import atexit
import os
import shutil
import sys

import pytest

from slackwater import DataLost, WorkerPlugin, get_worker, wait
from slackwater.client.errors import TeardownError

UNSAVED = "--saved-per-user=0"
LARGE = 500_000


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_lost_result_does_not_clear_its_folder_again(fleet, is_restarted):
    client, folder = fleet.start(1, UNSAVED), fleet.folder / "work"

    def unpack():
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        (folder / "draft").write_text("header")
        (folder / "draft").rename(folder / "rows")
        return bytes(LARGE)

    unpacked = client.submit(unpack)
    assert client.submit(len, unpacked).result(60) == LARGE
    later = {"rows": "header and rows", "other": "later"}
    for name, text in later.items():
        (folder / name).write_text(text)
    if is_restarted:
        fleet.restart("scheduler")
    fleet.restart("w0")
    assert unpacked.result(60) == bytes(LARGE)
    assert {each.name: each.read_text() for each in folder.iterdir()} == later


def test_one_that_found_nothing_to_clear_is_stopped_when_it_does(fleet):
    client, folder = fleet.start(1, UNSAVED), fleet.folder / "output"

    def clear():
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        return bytes(LARGE)

    wait(cleared := client.submit(clear), timeout=60)
    (folder / "part").write_text("x")
    fleet.restart("w0")
    with pytest.raises(DataLost, match="stopped before it changed an older file"):
        cleared.result(60)
    assert (folder / "part").read_text() == "x"


def test_replays_and_first_runs_share_no_open_file_and_no_hot_value(fleet):
    client, path = fleet.start(1, UNSAVED, cap="2GiB", slots=2), fleet.folder / "rows"
    table = client.scatter([dict.fromkeys(range(300_000))])[0]

    def add(row, _):
        if not hasattr(sys, "rows"):
            sys.rows = path.open("a")
        print(row, file=sys.rows, flush=True)
        return bytes(LARGE)

    wait(first := client.map(add, range(20), [table] * 20), timeout=60)
    fleet.restart("w0")
    both = [
        (client.submit(len, each), client.submit(add, 20 + at, table))
        for at, each in enumerate(first)
    ]
    assert client.gather(both) == [(LARGE, bytes(LARGE))] * 20
    assert sorted(map(int, path.read_text().split())) == list(range(40))


@pytest.mark.parametrize("mode", ["a", "w"])
def test_a_replay_leaves_no_rows_to_a_teardown_an_exit_handler_or_set_ups_file(fleet, mode):
    client, path = fleet.start(1, UNSAVED), fleet.folder / "rows"
    os.mkfifo(pipe := fleet.folder / "pipe")  # as a server would, it takes what it is sent
    sent = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)

    class Rows(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            self.file, self.rows = path.with_name(f"rows-{os.getpid()}").open(mode), []

        def teardown(self, worker):
            pipe.write_text("".join(self.rows))

    def add():
        plugin = get_worker().plugins["rows"]
        plugin.file.write("row"), plugin.rows.append("teardown ")
        atexit.register(pipe.write_text, "handler ")
        return bytes(LARGE)

    client.register_plugin(Rows(), name="rows")
    wait(added := client.submit(add), timeout=60)
    fleet.restart("w0")
    assert added.result(60) == bytes(LARGE)
    fleet.stop("w0")
    os.write(sent, b"end")
    rows = "".join(each.read_text() for each in fleet.folder.glob("rows-*"))
    assert (rows, os.read(sent, 100)) == ("row", b"end")
    os.close(sent)
    with pytest.raises(TeardownError, match="the worker was lost"):  # that of the first run
        client.close()
