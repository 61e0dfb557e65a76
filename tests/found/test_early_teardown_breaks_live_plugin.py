"""What a registered plugin has set up must last while its worker does."""

import os
import queue
import shutil
import socket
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


UNPICKLABLE = pytest.mark.xfail(strict=True, reason="it is torn down with its process")


@pytest.mark.parametrize("make", [int, pytest.param(socket.socket, marks=UNPICKLABLE)])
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


@pytest.mark.xfail(strict=True, reason="a process tears down what it has set up for itself")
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
