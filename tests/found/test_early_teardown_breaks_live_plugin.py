"""What a registered plugin has set up must last while its worker does."""

import contextlib
import os
import queue
import shutil
import socket
import sqlite3
import subprocess
import tempfile
import threading

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually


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
