"""The hooks that task processes run during a job undo none of its work."""

import contextlib
import importlib
import logging
import os
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from slackwater import TeardownError, WorkerPlugin, get_worker
from tests.cluster.test_teardowns import Rows, add, replace, with_table
from tests.libraries.s3 import S3


def run_and_replace(client, task):
    replace(client, client.submit(lambda: (task(), os.getpid())[1], pure=False).result(60))


@pytest.mark.parametrize("by_program", [False, True])
def test_a_repeat_does_not_clear_the_output_folder(fleet, by_program):
    def clear(*_):
        subprocess.call(["rm", "-rf", out]) if by_program else shutil.rmtree(out, True)
        out.mkdir(exist_ok=True)

    (out := fleet.folder / "out").mkdir()
    (out / "old").touch()
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, clear))
    for name in "ab":
        run_and_replace(client, (out / name).touch)
    assert sorted(os.listdir(out)) == ["a", "b"]


def test_a_scratch_folder_lasts_until_the_last_teardown(fleet):
    def make(self, _):
        self.scratch = Path(tempfile.mkdtemp("", "scratch", fleet_folder))

    client, fleet_folder = fleet.start(1), fleet.folder
    client.register_plugin(Rows(fleet.folder, make, lambda it, _: shutil.rmtree(it.scratch)))
    for _ in range(2):
        run_and_replace(client, lambda: (get_worker().plugins["rows"].scratch / "part").touch())
    assert len(list(fleet.folder.glob("scratch*/part"))) == 2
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
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, lambda *_: execute("delete from rows")))
    execute("insert into rows values(1)")
    with pytest.raises(RuntimeError, match=r"may not delete rows or tables.*scope = 'worker'"):
        client.submit(int).result(60)
    assert execute("select * from rows") == [(1,)]


def test_only_the_last_teardown_empties_a_table(fleet, execute):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, end=lambda *_: execute("delete from rows")))
    run_and_replace(client, lambda: execute("insert into rows values(1)"))
    assert execute("select * from rows") == [(1,)]
    with pytest.raises(TeardownError, match="may not delete rows or tables"):
        client.unregister_worker_plugin("rows")
    assert execute("select * from rows") == []


@pytest.mark.parametrize("cap", ["512MiB", "1GiB"])
def test_the_parent_keeps_its_copy_of_a_large_plugin_if_it_has_room(fleet, cap):
    client = fleet.start(1, cap=cap, slots=2)
    client.register_plugin(Rows(fleet.folder, with_table, scope="process"))
    (is_kept,) = client.run(lambda: "rows" in get_worker().plugins).values()
    assert is_kept == (cap == "1GiB")


IS_REPEATED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/repeat-runs-on-its-parents-state.md"
)


@pytest.mark.parametrize(
    "begin",
    [logging.warning, print, lambda _: time.time(), pytest.param(time.strftime, marks=IS_REPEATED)],
)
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
        replace(client, client.submit(add, "a").result(60))
        assert server.poll() is None
        with pytest.raises(TeardownError, match="a program that others use"):
            client.unregister_worker_plugin("rows")
        assert server.wait(60) == -signal.SIGTERM


def test_a_calls_rows_are_not_silently_saved_by_every_process(fleet):
    client = fleet.start(1)
    client.register_plugin(Collecting())
    client.run(add, "a")
    client.submit(add, "b").result(60)
    with pytest.raises(TeardownError, match="those earlier rows"):
        client.unregister_worker_plugin("rows")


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
    client.register_plugin(Rows(fleet.folder, begin, end))
    run_and_replace(client, lambda: get_worker().plugins["rows"].rows.append("a"))
    with pytest.raises(TeardownError, match="saved twice"):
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
    loud = pytest.raises(TeardownError, match="saved twice")
    with loud if is_spool else contextlib.nullcontext():
        client.unregister_worker_plugin("spooling")
    assert saved.read_text() == "a" if is_spool else "older" in saved.read_text()


def test_a_repeat_deletes_no_object(fleet):
    def clear(*_):
        importlib.import_module("s3fs").S3FileSystem(**options).rm_file("bucket/out")

    with S3() as s3:
        client, options = fleet.start(1, cap="1GiB"), s3.options
        s3.objects["out"] = b"old"
        client.register_plugin(Rows(fleet.folder, clear))
        s3.objects["out"] = b"new"
        assert "may not delete s3://bucket/out" in str(client.submit(int).exception(60))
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/teardown-of-a-copy-repeats-its-effects.md",
)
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
