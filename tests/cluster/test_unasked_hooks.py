"""No hook that a plugin has not asked for undoes any of a job's work."""

import contextlib
import importlib
import logging
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from slackwater import WorkerPlugin, get_worker, wait
from tests.cluster.test_teardowns import Rows, add, noted, with_table
from tests.libraries.s3 import S3


def run_and_replace(client, task):
    client.submit(task, pure=False).result(60)
    client.run(int)


class Late(WorkerPlugin):
    def __init__(self, begin):
        self.begin = begin

    def setup(self, worker):
        self.begin()


def in_older_process(client, begin, meanwhile):
    """A process that keeps a result has to run a later plugin's set-up for itself."""
    wait(lock := client.submit(threading.Lock))
    client.register_plugin(Late(begin))
    meanwhile()
    return client.submit(lambda it: it.locked(), lock).exception(60)


@pytest.mark.parametrize("by_program", [False, True])
def test_a_repeat_does_not_clear_the_output_folder(fleet, by_program):
    def clear():
        subprocess.call(["rm", "-rf", out]) if by_program else shutil.rmtree(out, True)
        out.mkdir(exist_ok=True)

    (out := fleet.folder / "out").mkdir()
    (out / "old").touch()
    assert in_older_process(fleet.start(1), clear, (out / "a").touch) is None
    assert os.listdir(out) == ["a"]


def test_a_scratch_folder_lasts_until_the_last_teardown(fleet):
    def make(self, _):
        self.scratch = Path(tempfile.mkdtemp("", "scratch", fleet_folder))

    client, fleet_folder = fleet.start(1), fleet.folder
    client.register_plugin(Rows(fleet.folder, make, lambda it, _: shutil.rmtree(it.scratch), None))
    for _ in range(2):
        run_and_replace(client, lambda: (get_worker().plugins["rows"].scratch / "part").touch())
    assert len(list(fleet.folder.glob("scratch*/part"))) == 1
    client.unregister_worker_plugin("rows")
    assert not list(fleet.folder.glob("scratch*"))


@pytest.fixture
def execute(tmp_path):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(tmp_path / "db", isolation_level=None)) as database:
            return database.execute(statement).fetchall()

    execute("create table rows(row)")
    return execute


def test_a_repeat_does_not_empty_a_table(fleet, execute):
    clear, fill = (
        partial(execute, it) for it in ("delete from rows", "insert into rows values(1)")
    )
    error = in_older_process(fleet.start(1), clear, fill)
    assert re.search(r"may not\s+delete rows or tables.*scope = 'worker'", str(error))
    assert execute("select * from rows") == [(1,)]


def test_only_the_last_teardown_empties_a_table(fleet, execute):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, None, lambda *_: execute("delete from rows"), None))
    run_and_replace(client, lambda: execute("insert into rows values(1)"))
    assert execute("select * from rows") == [(1,)]
    client.unregister_worker_plugin("rows")
    assert execute("select * from rows") == []


@pytest.mark.parametrize("cap", ["512MiB", "1GiB"])
def test_the_parent_keeps_its_copy_of_a_large_plugin_if_it_has_room(fleet, cap):
    client = fleet.start(1, cap=cap, slots=2)
    client.register_plugin(Rows(fleet.folder, with_table, scope="process"))
    (is_kept,) = client.run(lambda: "rows" in get_worker().plugins).values()
    assert is_kept == (cap == "1GiB")


@pytest.mark.parametrize("begin", [logging.warning, print, lambda _: time.time(), time.strftime])
def test_a_teardown_alone_repeats_no_set_up_and_undoes_no_later_one(fleet, begin):
    class Doubling(WorkerPlugin):
        def setup(self, worker):
            self.began = begin(worker.name)
            self.cache, worker.model = {}, SimpleNamespace(rate=2 * worker.model.rate)

        def teardown(self, worker):
            print("done")

    client = fleet.start(1)
    client.run(lambda: setattr(get_worker(), "model", SimpleNamespace(rate=1)))
    client.register_plugin(Doubling())
    client.run(lambda: setattr(get_worker().model, "floor", 5))
    assert client.submit(lambda: vars(get_worker().model)).result(60) == {"rate": 2, "floor": 5}


class Collecting(WorkerPlugin):
    name = "rows"

    def setup(self, worker):
        self.rows, self.server = [], 0

    def teardown(self, worker):
        if self.server:
            os.kill(self.server, signal.SIGTERM)


def test_only_the_last_teardown_stops_a_server(fleet):
    client = fleet.start(1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as server:
        client.register_plugin(Collecting())
        client.run(lambda pid: setattr(get_worker().plugins["rows"], "server", pid), server.pid)
        run_and_replace(client, lambda: add("a"))
        assert server.poll() is None
        client.unregister_worker_plugin("rows")
        assert server.wait(60) == -signal.SIGTERM


def test_a_calls_rows_are_saved_once(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, scope=None))
    client.run(add, "a")
    client.submit(add, "b").result(60)
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["a", "b"]


def test_a_processs_name_finds_what_its_workers_would(fleet):
    def look_up(self, worker):
        self.found = {"w0": 7}.get(worker.name), worker.name == "w0", f"{worker.name}" == "w0"

    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, look_up))
    assert client.submit(lambda: get_worker().plugins["rows"].found).result(60) == (7, True, False)


def test_teardowns_of_one_set_up_do_not_each_pass_a_shared_spool_on(fleet):
    def begin(self, worker):
        with_table(self, worker)
        self.spool = Path(worker.local_directory, "spool")

    def end(self, worker):
        with self.spool.open("a") as file:
            file.writelines(self.rows)
        shutil.copy(self.spool, self.folder / f"{worker.name}.saved")

    client = fleet.start(1, cap="512MiB")
    client.register_plugin(Rows(fleet.folder, begin, end, None))
    run_and_replace(client, lambda: get_worker().plugins["rows"].rows.append("a"))
    client.unregister_worker_plugin("rows")
    assert [each.read_text() for each in fleet.folder.glob("*.saved")] == ["a"]


@pytest.mark.parametrize("is_spool", [True, False])
def test_teardowns_of_one_set_up_do_not_each_save_what_tasks_have_spooled(fleet, is_spool):
    class Spooling(WorkerPlugin):
        def setup(self, worker):
            self.rates = dict.fromkeys(range(5000))  # too many to show that no task changed them
            spool.write_text("older")

        def teardown(self, worker):
            row = spool.read_text()
            with saved.open("a") as file:
                file.write(row)

    client, spool, saved = fleet.start(1), fleet.folder / "spool", fleet.folder / "saved"
    client.register_plugin(Spooling(), name="spooling")
    run_and_replace(client, lambda: is_spool and spool.write_text("a"))
    client.unregister_worker_plugin("spooling")
    assert saved.read_text() == ("a" if is_spool else "older")


def test_a_repeat_deletes_no_object(fleet):
    def clear():
        importlib.import_module("s3fs").S3FileSystem(**options).rm_file("bucket/out")

    with S3() as s3:
        client, options = fleet.start(1, cap="1GiB"), s3.options
        s3.objects["out"] = b"old"
        error = in_older_process(client, clear, lambda: s3.objects.update(out=b"new"))
        assert "may not delete s3://bucket/out" in str(error)
        assert s3.objects["out"] == b"new"


def test_a_hook_is_in_its_list_once(fleet):
    def add(hook):
        importlib.import_module("app").HOOKS.append(hook)

    client = fleet.start(1)
    (path := fleet.folder / "app.py").write_text("HOOKS = ['first']")
    client.upload_file(path)
    client.register_plugin(Rows(fleet.folder, lambda *_: add("plugin")))
    client.run(add, "later")
    hooks = client.submit(lambda: importlib.import_module("app").HOOKS).result(60)
    assert hooks == ["first", "plugin", "later"]


def test_a_plugin_that_tasks_only_read_is_torn_down_once(fleet):
    class Rates(WorkerPlugin):
        def setup(self, worker):
            worker.rates = dict.fromkeys(range(5000), 1)

        def teardown(self, worker):
            with log.open("a") as file:
                file.write("finished\n")

    client, log = fleet.start(1), fleet.folder / "log"
    client.register_plugin(Rates(), name="rates")
    assert client.submit(lambda: get_worker().rates[0]).result(60) == 1
    client.unregister_worker_plugin("rates")
    assert log.read_text() == "finished\n"
