"""Set-up that a task process must repeat, or that was stored."""

import os
import socket
import sqlite3
import sys
import threading

import pytest

from slackwater import WorkerPlugin, get_worker, wait

FAILS = pytest.mark.xfail(strict=True, reason="the older process takes its repeat for a first try")


@pytest.mark.parametrize("result_is_older", [False, pytest.param(True, marks=FAILS)])
def test_a_task_takes_a_result_that_cannot_be_pickled(fleet, result_is_older):
    """A plugin that can be set up only once fails no task, even in a process that is older than
    it."""
    client, name = fleet.start(1), str(fleet.folder)

    class Server(WorkerPlugin):
        def setup(self, worker):
            self.listener = socket.socket(socket.AF_UNIX)
            self.listener.bind("\0" + name[-90:])
            self.listener.listen()

    if not result_is_older:
        client.register_plugin(Server())
    wait(lock := client.submit(threading.Lock))
    if result_is_older:
        client.register_plugin(Server())
    assert client.submit(lambda it: it.locked(), lock).result(60) is False


# A plugin that was registered without an error must be whole in every task.


@pytest.mark.parametrize("stays_open", [False, True])
def test_no_task_sees_a_plugin_half_set_up(fleet, stays_open):
    client, path = fleet.start(1), str(fleet.folder / "rates.db")

    class Rates(WorkerPlugin):
        rate = 1

        def setup(self, worker):
            self.database = sqlite3.connect(path)
            self.database.executescript("create table rates(rate); insert into rates values(7);")
            (self.rate,) = self.database.execute("select rate from rates").fetchone()
            if not stays_open:
                self.database.close()

    client.register_plugin(Rates(), name="rates")
    assert client.submit(lambda: get_worker().plugins["rates"].rate).result(60) == 7


def test_a_plugin_that_leaves_a_thread_and_cannot_run_twice_is_whole(fleet):
    client, path = fleet.start(1), fleet.folder / "claimed"

    class Serving(WorkerPlugin):
        def setup(self, worker):
            self.rate = worker.rate = 1
            path.mkdir()
            threading.Thread(target=threading.Event().wait, daemon=True).start()
            self.rate = worker.rate = 7

    def rates():
        return get_worker().plugins["serving"].rate, get_worker().rate

    client.register_plugin(Serving(), name="serving")
    assert client.submit(rates).result(60) == (7, 7)


def test_a_plugin_that_leaves_a_file_open_is_set_up_once(fleet):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        def setup(self, worker):
            worker.rows = path.open("w+", buffering=1)

    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().rows.write(f"{row}\n"), row).result(60)
        client.run(int)  # which replaces the task process
    assert path.read_text().split() == ["a", "b", "c"]


def test_a_repeat_that_fails_leaves_no_global_half_set(fleet):
    client, path = fleet.start(1), fleet.folder / "claimed"

    def set_up():
        sys.rate = 1
        path.mkdir()
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        sys.rate = 7

    client.register_worker_callbacks(set_up)
    assert client.submit(lambda: sys.rate).result(60) == 7


def test_several_repeats_may_fail_and_are_tried_again_in_later_processes(fleet):
    client, folder = fleet.start(1, slots=2), fleet.folder

    class Claiming(WorkerPlugin):
        def __init__(self, name):
            self.name = name

        def setup(self, worker):
            setattr(sys, self.name, None)
            (folder / self.name).mkdir()
            threading.Thread(target=threading.Event().wait, daemon=True).start()
            setattr(sys, self.name, os.getpid())

    def makers(_):
        return sys.first, sys.second, os.getpid()

    for name in "first", "second":
        client.register_plugin(Claiming(name))
    (base,) = client.run(os.getpid).values()
    assert {each[:2] for each in client.gather(client.map(makers, range(20)))} == {(base, base)}
    (folder / "second").rmdir()

    def is_repeated():
        client.run(int)  # which replaces the task processes
        first, second, own = client.submit(makers, None, pure=False).result(60)
        assert first == base and second in (base, own)
        return (folder / "second").exists()

    assert any(is_repeated() for _ in range(5))


@pytest.mark.parametrize("mode", ["a", "a+", "w+"])
def test_a_replaced_processs_rows_reach_the_plugins_file(fleet, mode):
    """A plugin's teardown must write the rows of a replaced task process to the real file."""
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows, self.file = [], path.open(mode)

        def teardown(self, worker):
            self.file.writelines(self.rows)
            self.file.close()

    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
        client.run(int)  # which replaces the task process
    fleet.stop("w0")
    assert sorted(path.read_text()) == ["a", "b", "c"]
