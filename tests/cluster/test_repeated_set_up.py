"""Set-up that a task process must repeat."""

import os
import socket
import sqlite3
import sys
import threading

import pytest

from slackwater import WorkerPlugin, get_worker, wait


@pytest.mark.parametrize("result_is_older", [False, True])
def test_a_task_takes_a_result_that_cannot_be_pickled(fleet, result_is_older):
    """Its process can't inherit a later plugin, nor bind that plugin's port again."""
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
    for _ in range(2 * result_is_older):
        with pytest.raises(RuntimeError, match=r"plugin Server.*Register the plugin first"):
            client.submit(lambda it: it.locked(), lock, pure=False).result(60)
    if result_is_older:
        lock = client.submit(threading.Lock, pure=False)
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
            threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()
            self.rate = worker.rate = 7

    def rates():
        return get_worker().plugins["serving"].rate, get_worker().rate

    client.register_plugin(Serving(), name="serving")
    assert client.submit(rates).result(60) == (7, 7)


def test_a_plugin_that_leaves_a_file_open_is_set_up_once(fleet):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        def setup(self, worker):
            worker.rows = path.open("w", buffering=1)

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
        threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()
        sys.rate = 7

    client.register_worker_callbacks(set_up)
    assert client.submit(lambda: sys.rate).result(60) == 7


def test_a_repeat_that_fails_is_reported_and_tried_again(fleet):
    client, path = fleet.start(1), fleet.folder / "rate"

    class Rate(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            worker.rate = 1
            worker.rate = int(path.read_text())

    path.write_text("7")
    client.register_plugin(Rate(), name="rate")
    path.unlink()
    with pytest.raises(RuntimeError, match=r"plugin rate failed: FileNotFound.*scope = 'worker'"):
        client.submit(lambda: get_worker().rate).result(60)
    path.write_text("8")
    assert client.submit(lambda: get_worker().rate, pure=False).result(60) == 8


def test_a_repeat_undoes_no_later_set_up(fleet):
    client = fleet.start(1)

    def set_rate(rate, dask_worker):
        os.environ["RATE"] = dask_worker.rate = rate

    class Rate(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            set_rate("old", worker)

    client.register_plugin(Rate())
    client.run(set_rate, "new")
    assert client.submit(lambda: (os.getenv("RATE"), get_worker().rate)).result(60) == ("new",) * 2


@pytest.mark.parametrize("mode", ["a", "a+"])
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


def test_a_plugin_that_cannot_be_forked_is_not_repeated_against_its_scope(fleet):
    pytest.importorskip("polars")
    client, log = fleet.start(1, cap="1GiB"), fleet.folder / "set-ups"

    class Frame(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            os.environ["POLARS_MAX_THREADS"] = "2"
            import polars

            worker.frame = polars.DataFrame({"x": [3, 1, 2]}).lazy().sort("x").collect()
            with log.open("a") as file:
                file.write("once")

    client.register_plugin(Frame(), name="frame")
    assert client.submit(lambda: get_worker().frame.sort("x")["x"][0]).result(60) == 1
    assert log.read_text() == "once"
