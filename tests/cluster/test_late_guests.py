"""A guest's thread can't be stopped, and must never see the next task of its process."""

import os
import time

import pytest

from slackwater import WorkerPlugin, get_client, get_worker
from slackwater.core.worker.seceding import PATIENCE_SECONDS
from slackwater.task import guests
from tests.cluster.rig import Rig, eventually

LINGER_SECONDS = 0.3

pytestmark = pytest.mark.filterwarnings("ignore:a teardown")


class Audit(WorkerPlugin):
    def setup(self, worker):
        worker.rows = []

    def teardown(self, worker):
        pass


@pytest.fixture(scope="module")
def client():
    with Rig(1, slots=2, full_timeout=1) as rig:
        rig.client.register_plugin(Audit())
        yield rig.client


def begin(folder, work):
    """Returns its future once it is this task's guest."""
    guests.LINGER_SECONDS = LINGER_SECONDS
    child = get_client().submit(lambda: ((folder / "begun").touch(), work())[1], pure=False)
    while not (folder / "begun").exists():
        with pytest.raises(TimeoutError):
            child.result(0.5)
    return child


def test_a_child_that_works_on_after_its_parent_ends_with_its_own_variables(client, tmp_path):
    def work():
        eventually((tmp_path / "left").exists, 120)
        time.sleep(5 * LINGER_SECONDS)
        return os.getenv("STAGE")

    def parent():
        child = begin(tmp_path, work)
        (tmp_path / "left").touch()
        return child

    with client.job_environment({"STAGE": "a"}):
        assert client.submit(parent).result(120).result(120) == "a"


def test_a_cancelled_child_that_never_ends_takes_its_process_with_it(client, tmp_path):
    def parent():
        (tmp_path / "pid").write_text(str(os.getpid()))
        begin(tmp_path, lambda: time.sleep(600)).cancel()

    with pytest.raises(RuntimeError, match=r"cancelled.*scope"):
        client.submit(parent).result(120)
    pid, rows = client.submit(lambda: (os.getpid(), get_worker().rows)).result(120)
    assert pid != int((tmp_path / "pid").read_text())
    assert rows == []


def test_a_task_waits_for_the_process_of_a_cancelled_parent(client, tmp_path):
    def work():
        (tmp_path / "begun").touch()
        eventually((tmp_path / "cancelled").exists, 120)
        time.sleep(2 * PATIENCE_SECONDS)  # in which the next task would be refused for good

    parent = client.submit(lambda: get_client().submit(work).result())
    eventually((tmp_path / "begun").exists, 120)
    parent.cancel()
    (tmp_path / "cancelled").touch()
    assert client.submit(abs, -1, pure=False).result(120) == 1
