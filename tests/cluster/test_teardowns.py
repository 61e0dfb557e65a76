"""A plugin's teardown, in a worker of several processes."""

import contextlib
import os
import queue
import shutil
import socket
import sqlite3
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually

# What a registered plugin has set up must last while its worker does.


@pytest.mark.parametrize("counts", [False, True])
def test_a_plugins_folder_outlives_a_task_process(fleet, counts):
    client, root = fleet.start(1), str(fleet.folder)

    class Scratch(WorkerPlugin):
        def setup(self, worker):
            self.folder, self.uses = tempfile.mkdtemp(dir=root), 0

        def teardown(self, worker):
            shutil.rmtree(self.folder)

    def use(name):
        plugin = get_worker().plugins["scratch"]
        plugin.uses += counts
        with open(os.path.join(plugin.folder, name), "w"):
            return os.getpid()

    client.register_plugin(Scratch(), name="scratch")
    first = client.submit(use, "first").result(60)
    client.run(os.getpid)
    eventually(lambda: not os.path.exists(f"/proc/{first}"))
    client.submit(use, "second").result(60)


@pytest.mark.parametrize("end", ["unregister", "retire"])
def test_a_replaced_processs_rows_are_written_when_the_plugin_is_torn_down(fleet, end):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Audit(WorkerPlugin):
        def setup(self, worker):
            self.file, self.lock, self.rows, self.last = path.open("a"), threading.Lock(), [], ""

        def teardown(self, worker):
            with self.lock, self.file:
                self.file.writelines(f"{row}{self.last}\n" for row in self.rows)

    def add(row):
        plugin = get_worker().plugins["audit"]
        plugin.rows.append(row)
        plugin.last = row.upper()
        return os.getpid()

    client.register_plugin(Audit(), name="audit")
    for row in "ab":
        replace(client, client.submit(add, row).result(60))
    client.submit(add, "c").result(60)
    assert not path.read_text()
    if end == "unregister":
        client.unregister_worker_plugin("audit")
    else:
        client.retire_workers(list(client.nthreads()))
    eventually(lambda: len(path.read_text().split()) >= 3)
    assert sorted(path.read_text().split()) == ["aA", "bB", "cC"]


@pytest.mark.parametrize("make", [int, socket.socket])
def test_a_plugin_outlives_a_process_that_has_added_to_its_queue(fleet, make):
    client, folder = fleet.start(1), fleet.folder / "scratch"

    class Scratch(WorkerPlugin):
        def setup(self, worker):
            folder.mkdir()
            self.rows = queue.Queue()

        def teardown(self, worker):
            folder.rmdir()

    def add():
        get_worker().plugins["scratch"].rows.put(make())
        return os.getpid()

    client.register_plugin(Scratch(), name="scratch")
    replace(client, client.submit(add).result(60))
    assert folder.exists()


def replace(client, pid):
    client.run(int)
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))


def test_a_shared_folder_outlives_a_process_that_repeated_its_set_up(fleet):
    client, folder = fleet.start(1), fleet.folder / "scratch"

    class Scratch(WorkerPlugin):
        def setup(self, worker):
            folder.mkdir(exist_ok=True)
            threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            shutil.rmtree(folder)

    client.register_plugin(Scratch())
    replace(client, client.submit(lambda: (folder / "data").touch() or os.getpid()).result(60))
    assert (folder / "data").exists()


@pytest.mark.parametrize("end", ["unregister", "stop"])
def test_each_processs_own_folder_goes_in_the_end(fleet, end):
    client, root = fleet.start(1), fleet.folder / "scratch"
    root.mkdir()

    class Scratch(WorkerPlugin):
        def setup(self, worker):
            worker.folder = tempfile.mkdtemp(dir=root)
            threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            shutil.rmtree(worker.folder)

    def write():
        os.close((made := tempfile.mkstemp(dir=get_worker().folder))[0])
        return os.getpid(), made[1]

    client.register_plugin(Scratch(), name="scratch")
    pid, path = client.submit(write, pure=False).result(60)
    replace(client, pid)
    assert os.path.exists(path)
    client.submit(write, pure=False).result(60)
    client.unregister_worker_plugin("scratch") if end == "unregister" else fleet.stop("w0")
    eventually(lambda: not os.listdir(root))


@pytest.mark.parametrize("sender", ["python", "program"])
def test_files_that_an_early_teardown_has_sent_on_are_not_sent_again(fleet, sender):
    client, spool, out = fleet.start(1), fleet.folder / "spool", fleet.folder / "out"

    class Spool(WorkerPlugin):
        def setup(self, worker):
            spool.mkdir(exist_ok=True)
            threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            with out.open("a") as file:
                for each in spool.iterdir():
                    if sender == "python":
                        file.write(each.read_text())
                    else:
                        subprocess.run(["cat", each], stdout=file, check=True)
            shutil.rmtree(spool)

    def add(row):
        (spool / row).write_text(row)
        return os.getpid()

    client.register_plugin(Spool())
    for row in "abc":
        replace(client, client.submit(add, row).result(60))
    fleet.stop("w0")
    assert sorted(out.read_text()) == ["a", "b", "c"] and not spool.exists()


def test_a_late_teardown_leaves_the_folder_of_the_plugin_that_replaces_it(fleet):
    client, folder = fleet.start(1), fleet.folder / "scratch"

    class Scratch(WorkerPlugin):
        def __init__(self, version):
            self.version = version

        def setup(self, worker):
            folder.mkdir(exist_ok=True)
            (folder / "version").write_text(self.version)
            threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            shutil.rmtree(folder)

    client.register_plugin(Scratch("old"), name="scratch")
    pid = client.submit(os.getpid).result(60)
    client.register_plugin(Scratch("new"), name="scratch")
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    assert (folder / "version").read_text() == "new"


@pytest.mark.xfail(strict=True, reason="only removals of files wait for the last teardown")
def test_a_shared_table_outlives_a_process_that_repeated_its_set_up(fleet):
    client, path = fleet.start(1), fleet.folder / "scratch.db"

    def execute(statement):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            return database.execute(statement).fetchall()

    class Scratch(WorkerPlugin):
        def setup(self, worker):
            execute("create table if not exists scratch(row)")
            threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            execute("drop table if exists scratch")

    client.register_plugin(Scratch())
    replace(client, client.submit(os.getpid).result(60))
    assert execute("select name from sqlite_master") == [("scratch",)]


# A plugin whose teardown writes its rows out, and then cleans up, must lose none of them.


@pytest.mark.parametrize("end", ["stop", "unregister"])
@pytest.mark.parametrize("cleans_up", [False, True])
def test_all_rows_pass_through_a_folder_that_teardown_removes(fleet, cleans_up, end):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows, self.staging = [], Path(tempfile.mkdtemp("", "staging", path.parent))

        def teardown(self, worker):
            (self.staging / "batch").write_text("".join(self.rows))
            with path.open("a") as file:
                file.write((self.staging / "batch").read_text())
            if cleans_up:
                shutil.rmtree(self.staging)

    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
        client.run(int)  # which replaces the task process
    client.submit(lambda: get_worker().plugins["rows"].rows.append("d")).result(60)
    if end == "stop":
        fleet.stop("w0")
    else:
        client.unregister_worker_plugin("rows")
        eventually(lambda: path.exists() and len(path.read_text()) >= 4)
    assert sorted(path.read_text()) == ["a", "b", "c", "d"]
    eventually(lambda: bool(list(fleet.folder.glob("staging*"))) != cleans_up)


@pytest.mark.xfail(strict=True, reason="later teardowns are lent folders, but not files")
def test_every_teardown_finds_the_file_that_set_up_made(fleet):
    client, path, marker = fleet.start(1), fleet.folder / "rows", fleet.folder / "running"

    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows = []
            marker.touch()

        def teardown(self, worker):
            marker.unlink()
            with path.open("a") as file:
                file.write("".join(self.rows))

    client.register_plugin(Rows())
    for row in "ab":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
        client.run(int)  # which replaces the task process
    fleet.stop("w0")
    assert sorted(path.read_text()) == ["a", "b"]


@pytest.mark.parametrize("has_rows", [False, True])
def test_a_slow_teardown_spares_the_next_plugins_folder(fleet, has_rows):
    """An unregistered plugin's teardowns leave alone what the next plugin has set up."""
    client, folder, done = fleet.start(1), fleet.folder / "scratch", fleet.folder / "done"

    class Model(WorkerPlugin):
        name = "model"

        def __init__(self, version):
            self.version = version

        def setup(self, worker):
            self.rows = []
            folder.mkdir(exist_ok=True)
            (folder / "weights").write_text(self.version)

        def teardown(self, worker):
            if self.rows:
                time.sleep(3)  # as it uploads them
            shutil.rmtree(folder, ignore_errors=True)
            if self.rows:
                done.touch()

    client.register_plugin(Model("old"))
    if has_rows:
        client.submit(lambda: get_worker().plugins["model"].rows.append(1)).result(60)
    client.unregister_worker_plugin("model")
    client.register_plugin(Model("new"))
    eventually(lambda: done.exists() or not has_rows)
    assert client.submit((folder / "weights").read_text).result(60) == "new"


# What a teardown has removed is gone, so that it can be made again.


ENDS = pytest.mark.parametrize("end", ["stop", "unregister", "early"])


def run_with_rows(fleet, save, end):
    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows = []
            if end == "early":  # so that it is torn down with each task process
                threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            if self.rows:
                save("".join(self.rows))

    client = fleet.start(1)
    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
    if end != "stop":
        pid = client.submit(os.getpid).result(60)
        client.run(int) if end == "early" else client.unregister_worker_plugin("rows")
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    fleet.stop("w0")


@ENDS
@pytest.mark.parametrize("has_run_before", [False, True])
def test_it_replaces_the_folder_of_an_earlier_run(fleet, has_run_before, end):
    folder = fleet.folder / "out"
    if has_run_before:
        folder.mkdir()
        (folder / "rows").write_text("old")

    def save(rows):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        (folder / "rows").write_text(rows)

    run_with_rows(fleet, save, end)
    assert [each.read_text() for each in folder.glob("*")] == ["abc"]


@ENDS
@pytest.mark.parametrize("has_run_before", [False, True])
def test_it_replaces_the_file_of_an_earlier_run(fleet, has_run_before, end):
    path = fleet.folder / "out"
    if has_run_before:
        path.write_text("old")

    def save(rows):
        path.unlink(missing_ok=True)
        with path.open("a") as file:
            file.write(rows)

    run_with_rows(fleet, save, end)
    assert path.read_text() == "abc"


SEEMS = pytest.mark.xfail(strict=True, reason="an early teardown's removals only seem to be done")


@pytest.mark.parametrize("end", ["stop", "unregister", pytest.param("early", marks=SEEMS)])
def test_it_moves_a_new_folder_into_the_place_of_the_old(fleet, end):
    folder, new = fleet.folder / "out", fleet.folder / "new"
    folder.mkdir()
    (folder / "rows").write_text("old")

    def save(rows):
        new.mkdir()
        (new / "rows").write_text(rows)
        shutil.rmtree(folder)
        shutil.move(new, folder)

    run_with_rows(fleet, save, end)
    assert [each.name for each in folder.iterdir()] == ["rows"]
    assert (folder / "rows").read_text() == "abc"


@SEEMS
def test_it_gives_up_a_lock_file_that_its_own_set_up_made(fleet):
    client, folder = fleet.start(1), fleet.folder

    class Device(WorkerPlugin):
        name = "device"

        def setup(self, worker):
            for number in range(4):
                with contextlib.suppress(FileExistsError):
                    (claim := folder / f"device-{number}").touch(exist_ok=False)
                    self.claim = claim
                    break
            else:
                raise RuntimeError("no device is free")
            self.thread = threading.Thread(target=time.sleep, args=(600,), daemon=True)
            self.thread.start()

        def teardown(self, worker):
            self.claim.unlink()

    def look():
        return os.getpid(), get_worker().plugins["device"].thread.is_alive()

    client.register_plugin(Device())
    for _ in range(5):
        pid, has_thread = client.submit(look, pure=False).result(60)
        assert has_thread
        client.run(int)  # which replaces the task process
        eventually(lambda pid=pid: not os.path.exists(f"/proc/{pid}"))
