"""Each teardown follows one set-up in the same process, and no row is lost silently."""

import contextlib
import os
import shutil
import signal
import sqlite3
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from slackwater import (
    Client,
    KilledWorker,
    LocalCluster,
    TeardownError,
    WorkerPlugin,
    get_worker,
)
from tests.deploy.processes import eventually


class Rows(WorkerPlugin):
    """Calls `begin(self, worker)` and `end(self, worker)`, and then writes its rows out."""

    name = "rows"

    def __init__(self, folder, begin=None, end=None, scope="process"):
        self.folder, self.begin, self.end, self.scope = folder, begin, end, scope

    def note(self, name, *words):
        with (self.folder / name).open("a") as file:
            file.writelines(f"{each}\n" for each in words)

    def setup(self, worker):
        self.rows, self.pid = [], os.getpid()
        if self.begin:
            self.begin(self, worker)
        self.note("set-ups", self.pid)

    def teardown(self, worker):
        if self.end:
            self.end(self, worker)
        self.note("rows", *self.rows)
        self.note("teardowns", os.getpid())


def add(row):
    get_worker().plugins["rows"].rows.append(row)
    return os.getpid()


def noted(folder, name):
    return sorted((folder / name).read_text().split())


def replace(client, pid):
    client.run(int)
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))


def finish(fleet, client, end):
    client.unregister_worker_plugin("rows") if end == "unregister" else fleet.stop("w0")


ENDS = pytest.mark.parametrize("end", ["unregister", "stop"])


@ENDS
def test_each_process_that_gathers_rows_has_its_own_pair(fleet, end):
    def begin(self, _):
        self.staging = Path(tempfile.mkdtemp("", "staging", self.folder))
        (self.staging / "running").touch()

    def clean_up(self, _):
        (self.staging / "running").unlink()
        self.staging.rmdir()

    client, folder = fleet.start(1, slots=2), fleet.folder
    client.register_plugin(Rows(folder, begin, clean_up))
    for row in "abc":
        replace(client, client.submit(add, row).result(60))
    client.gather(client.map(add, "defg"))
    finish(fleet, client, end)
    assert noted(folder, "rows") == list("abcdefg")
    assert noted(folder, "set-ups") == noted(folder, "teardowns")
    assert not list(folder.glob("staging*"))


@ENDS
def test_a_plugin_for_the_worker_is_set_up_and_torn_down_once(fleet, end):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            return database.execute(statement).fetchall()

    def begin(*_):
        execute("create table if not exists scratch(row)")
        threading.Thread(target=lambda: time.sleep(600), daemon=True).start()

    client, folder = fleet.start(1, slots=2), fleet.folder
    path = folder / "scratch.db"
    client.register_plugin(Rows(folder, begin, lambda *_: execute("drop table scratch"), "worker"))
    for _ in range(2):
        replace(client, client.submit(os.getpid, pure=False).result(60))
    assert execute("select name from sqlite_master") == [("scratch",)]
    finish(fleet, client, end)
    assert execute("select name from sqlite_master") == []
    assert len(pids := noted(folder, "set-ups")) == 1 and pids == noted(folder, "teardowns")


def in_local_directory(self, worker):
    self.scratch = Path(worker.local_directory, "scratch")
    self.scratch.mkdir(exist_ok=True)


def in_new_folder(self, _):
    self.scratch = self.folder / "scratch"
    self.scratch.mkdir()


def in_any_folder(self, _):
    self.scratch = self.folder / "scratch"
    self.scratch.mkdir(exist_ok=True)


@pytest.mark.parametrize("begin", [in_local_directory, in_new_folder, in_any_folder])
def test_a_workers_folder_outlives_a_task_process(fleet, begin):
    def write(name):
        (path := get_worker().plugins["rows"].scratch / name).touch()
        return os.getpid(), path

    client = fleet.start(1)
    client.register_plugin(
        Rows(fleet.folder, begin, lambda it, _: shutil.rmtree(it.scratch), "worker")
    )
    pid, path = client.submit(write, "first").result(60)
    replace(client, pid)
    client.submit(write, "second").result(60)
    assert sorted(os.listdir(path.parent)) == ["first", "second"]
    client.unregister_worker_plugin("rows")
    assert not path.parent.exists()
    assert noted(fleet.folder, "set-ups") == noted(fleet.folder, "teardowns")


def test_a_task_is_told_that_another_processs_teardown_may_have_dropped_its_table(fleet):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            return database.execute(statement).fetchall()

    client, path = fleet.start(1), fleet.folder / "scratch.db"
    create, drop = "create table if not exists scratch(row)", "drop table if exists scratch"
    client.register_plugin(Rows(fleet.folder, lambda *_: execute(create), lambda *_: execute(drop)))
    client.submit(execute, drop).result(60)  # as a process that ends does
    error = client.submit(execute, "select * from scratch").exception(60)
    assert "the plugin rows" in error.__notes__[-1] and "scope = 'worker'" in error.__notes__[-1]


def with_table(self, worker):
    self.table = np.ones(120 << 17)


def test_a_task_fails_if_its_process_cannot_repeat_a_set_up_that_has_a_teardown(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, in_new_folder))
    with pytest.raises(RuntimeError, match=r"plugin rows .*worker.name.*scope = 'worker'"):
        client.submit(add, "a").result(60)


@pytest.mark.parametrize("begin", [in_local_directory, with_table])
def test_a_plugin_gathers_rows_whatever_else_it_has(fleet, begin):
    client = fleet.start(1, cap="512MiB")
    client.register_plugin(Rows(fleet.folder, begin, scope=None))
    client.gather(client.map(add, "abc"))
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == list("abc")
    assert len(noted(fleet.folder, "set-ups")) == 1


@pytest.mark.parametrize("unregisters", [False, True])
def test_teardowns_end_before_the_next_plugin_is_set_up(fleet, unregisters):
    def make(version):
        def begin(self, _):
            self.note("order", f"set-up-{version}")

        def end(self, _):
            time.sleep(0.5 if self.rows else 0)  # as it uploads them
            self.note("order", f"teardown-{version}")

        return Rows(fleet.folder, begin, end)

    client = fleet.start(1)
    client.register_plugin(make("old"))
    client.submit(add, "a").result(60)
    if unregisters:
        client.unregister_worker_plugin("rows")
    client.register_plugin(make("new"))
    order = (fleet.folder / "order").read_text().split()
    assert order == 2 * ["set-up-old"] + 2 * ["teardown-old"] + ["set-up-new"]


def test_an_early_teardown_really_removes_what_it_removes(fleet):
    """Each process claims one of three devices, by a file."""

    def claim(self, _):
        for number in range(3):
            with contextlib.suppress(FileExistsError):
                self.claim = self.folder / f"device-{number}"
                return self.claim.touch(exist_ok=False)
        raise RuntimeError("no device is free")

    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, claim, lambda it, _: it.claim.unlink(), "process"))
    for row in "abcde":
        replace(client, client.submit(add, row).result(60))
    assert noted(fleet.folder, "rows") == list("abcde")


@ENDS
def test_a_teardown_gets_the_memory_that_it_needs(fleet, end):
    client = fleet.start(1, cap="512MiB")
    client.register_plugin(Rows(fleet.folder, end=lambda it, _: it.rows and np.ones(300 << 17)))
    client.submit(add, "a").result(60)
    finish(fleet, client, end)
    assert noted(fleet.folder, "rows") == ["a"]


def test_closing_waits_for_a_slow_teardown(tmp_path):
    with LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="256MiB") as cluster:
        client = Client(cluster, set_as_default=False)
        client.register_plugin(Rows(tmp_path, end=lambda it, _: time.sleep(4 if it.rows else 0)))
        client.gather(client.map(add, "abc"))
    assert noted(tmp_path, "rows") == list("abc")


def crash(fleet, client):
    with pytest.warns(RuntimeWarning), pytest.raises(KilledWorker):
        client.submit(os._exit, 1).result(60)


def lose_worker(fleet, client):
    fleet.signal("w0", signal.SIGKILL)


@pytest.mark.parametrize("end", ["unregister", "close"])
@pytest.mark.parametrize("fault", [crash, lose_worker])
def test_the_owner_hears_of_a_process_that_was_killed_before_its_teardown(fleet, fault, end):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder))
    client.submit(add, "a").result(60)
    fault(fleet, client)
    eventually(lambda: client.ask("status")["plugins"][0]["lost_teardowns"])
    with pytest.raises(TeardownError, match=r"the plugin rows .*w0: .*before its teardown"):
        client.unregister_worker_plugin("rows") if end == "unregister" else client.close()
    client.close()
    assert client.status == "closed"


@pytest.mark.parametrize("fault", ["none", "with it", "before it"])
def test_a_restarted_scheduler_knows_which_teardowns_were_lost(fleet, fault):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder))
    client.submit(add, "a").result(60)
    if fault == "before it":
        crash(fleet, client)
    client.publish_dataset(written=1)  # and so is all that came before
    fleet.kill("scheduler")
    if fault != "none":
        fleet.kill("w0")
        fleet.restart("w0")
    fleet.restart("scheduler")
    client.submit(add, "b").result(60)
    with contextlib.nullcontext() if fault == "none" else pytest.raises(TeardownError, match="w0"):
        client.unregister_worker_plugin("rows")


@pytest.mark.parametrize("step", ["register", "unregister"])
def test_a_worker_that_is_lost_meanwhile_is_no_fault_of_a_plugins(fleet, step):
    def hang(self, worker):
        if worker.name == "w1":
            self.note("hanging")
            time.sleep(600)

    client = fleet.start(2)
    plugin = Rows(fleet.folder, *((hang,) if step == "register" else (None, hang)))
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(client.register_plugin, plugin)
        if step == "unregister":
            outcome.result(60)
            outcome = pool.submit(client.unregister_worker_plugin, "rows")
        eventually((fleet.folder / "hanging").exists)
        fleet.kill("w1")
        assert len(outcome.result(60)) == 1


@pytest.mark.parametrize("victims", [["w0"], ["scheduler", "w0"]])
def test_the_owner_hears_of_a_worker_that_is_killed_as_a_plugin_is_unregistered(fleet, victims):
    def upload(self, _):
        self.note("uploading")
        time.sleep(600)

    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, end=upload))
    client.submit(add, "a").result(60)
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(client.unregister_worker_plugin, "rows")
        eventually((fleet.folder / "uploading").exists)
        client.publish_dataset(written=1)  # and so is the withdrawal
        for step in fleet.kill, fleet.restart:
            for name in victims:
                step(name)
        with pytest.raises(TeardownError, match="w0: the worker was lost"):
            outcome.result(60)


def test_a_worker_that_is_killed_after_its_teardowns_has_lost_none(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder))
    client.submit(add, "a").result(60)
    client.unregister_worker_plugin("rows")
    fleet.kill("w0")
    eventually(lambda: not client.ask("workers"))
    assert client.ask("status")["plugins"] == []


def test_closing_only_warns_if_tasks_gave_the_lost_teardown_nothing(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder))
    client.submit(int).result(60)
    crash(fleet, client)
    with pytest.warns(RuntimeWarning, match="the plugin rows"):
        client.close()


def test_the_owner_hears_of_a_teardown_that_raises_and_can_begin_afresh(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, end=lambda it, _: it.rows and 1 / 0))
    client.submit(add, "a").result(60)
    with pytest.raises(TeardownError, match="its teardown raised ZeroDivisionError"):
        client.unregister_worker_plugin("rows")
    client.register_plugin(Rows(fleet.folder))
    client.submit(add, "b").result(60)
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["b"]


def fail_with_rows(self, _):
    return self.rows and 1 / 0


@pytest.mark.parametrize("end", ["stop", "retire", "interrupt"])
def test_the_owner_hears_of_a_teardown_that_fails_as_its_worker_exits(fleet, end):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, end=fail_with_rows))
    client.submit(add, "a").result(60)
    if end == "stop":
        fleet.stop("w0")
    elif end == "retire":
        client.retire_workers(["w0"])
    else:
        fleet.processes["w0"].send_signal(signal.SIGINT)
    fleet.processes["w0"].wait(60)
    with pytest.raises(TeardownError, match="w0: its teardown raised ZeroDivisionError"):
        client.close()


def test_the_owner_hears_of_a_worker_that_is_killed_as_it_tears_down(fleet):
    def upload(self, _):
        self.note("uploading")
        time.sleep(600)

    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, end=upload))
    client.submit(add, "a").result(60)
    fleet.processes["w0"].send_signal(signal.SIGINT)
    eventually((fleet.folder / "uploading").exists)
    assert not client.ask("status")["plugins"][0]["lost_teardowns"]
    fleet.kill("w0")
    eventually(lambda: client.ask("status")["plugins"][0]["lost_teardowns"])
    with pytest.raises(TeardownError, match="w0: the worker was killed as it tore down"):
        client.close()


def test_closing_a_cluster_raises_if_a_teardown_loses_rows(tmp_path):
    with LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="256MiB") as cluster:
        with Client(cluster, set_as_default=False) as client:
            client.register_plugin(Rows(tmp_path, end=fail_with_rows))
            client.submit(add, "a").result(60)
        with pytest.raises(TeardownError, match=r"the plugin rows .* raised ZeroDivisionError"):
            cluster.close()
    assert cluster.status == "closed"


def test_rows_are_written_once_beside_a_hot_value(fleet):
    client = fleet.start(1, cap="1GiB", slots=3)
    client.register_plugin(Rows(fleet.folder))
    client.gather(client.map(add, range(10)))
    table = client.submit(lambda: {str(each): each for each in range(700_000)})
    client.gather(client.map(lambda row, _: add(row), range(10, 40), _=table))
    fleet.stop("w0")
    assert sorted(map(int, noted(fleet.folder, "rows"))) == list(range(40))
    assert noted(fleet.folder, "set-ups") == noted(fleet.folder, "teardowns")
