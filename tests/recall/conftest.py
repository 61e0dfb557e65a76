"""A cluster with a store, for tests of the cache."""

import os
import time

import pytest

from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually


def await_look(fleet):
    """The worker's at the modules' files, well after all that has been submitted."""
    since = time.time() + 0.5  # it dates a submission late, by as long as a task takes to reach it
    eventually(
        lambda: any(e.stat().st_mtime > since for e in fleet.folder.rglob("seen-" + "?" * 16))
    )


@pytest.fixture(scope="module")
def shared_fleet(tmp_path_factory):
    with Fleet(folder := tmp_path_factory.mktemp("fleet")) as fleet:
        (folder / "store").mkdir()
        (folder / "modules").mkdir()
        fleet.environment["PYTHONPATH"] += f":{folder / 'modules'}"
        fleet.start(1, f"--store={folder / 'store'}", cap="1GiB", slots=2)
        yield fleet


@pytest.fixture
def connect(shared_fleet, request):
    """Each test is a user of its own."""
    clients = []

    def connect(name=request.node.name):
        clients.append(shared_fleet.client(name=name))
        return clients[-1]

    yield connect
    for client in clients:
        client.close()


class Runs:
    """Counts through a pipe, which is no file that a task reads or writes."""

    def __init__(self, path):
        os.mkfifo(path)
        self.pipe = os.open(path, os.O_RDWR)

        def note(value=None):
            os.write(file := os.open(path, os.O_WRONLY), b".")
            os.close(file)
            return value

        self.note = note

    def take(self):
        os.write(self.pipe, b".")
        return len(os.read(self.pipe, 1 << 16)) - 1


@pytest.fixture
def runs(tmp_path_factory):
    yield (runs := Runs(tmp_path_factory.mktemp("pipe") / "runs"))
    os.close(runs.pipe)


@pytest.fixture
def modules(shared_fleet, monkeypatch):
    """A folder from which both the client and the workers import."""
    monkeypatch.syspath_prepend(folder := shared_fleet.folder / "modules")
    return folder
