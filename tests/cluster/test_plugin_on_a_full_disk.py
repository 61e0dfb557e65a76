"""A worker whose spill disk has no room for a plugin."""

import os

import pytest

from slackwater import ClusterFull, WorkerPlugin
from tests.deploy.processes import eventually

NO_ROOM = """
import errno, os, re

ROOM = os.path.join(os.path.dirname(__file__), "room")

def mkdir(path, *more, real=os.mkdir, **options):
    if re.search("-files/[0-9a-f]{32}", str(path)) and not os.path.exists(ROOM):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(path, *more, **options)

os.mkdir = mkdir
"""
IMPATIENT = """
import sys

if "--name=w0" in sys.argv:
    from slackwater.core.worker import files
    files.STORING_SECONDS = 0.5
"""


def test_a_task_leaves_a_worker_whose_disk_refuses_its_plugin(fleet):
    class Stage(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            os.environ["STAGE"] = "test"

    client = fleet.start(1)
    client.register_plugin(Stage())
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(NO_ROOM)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("full", machine=1)
    client.wait_for_workers(2, timeout=120)
    stage = client.submit(os.getenv, "STAGE", workers=["full"], allow_other_workers=True)
    assert stage.result(120) == "test"
    eventually(lambda: "can't be stored: [Errno 28]" in str(fleet.status()))


def test_one_that_no_disk_takes_is_withdrawn(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(IMPATIENT)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    client = fleet.start(1)
    with pytest.raises(ClusterFull, match="File name too long"):
        client.register_plugin(WorkerPlugin(), name="x" * 300)
    assert client.submit(abs, -1).result(60) == 1


def test_a_job_fails_where_no_disk_takes_its_plugin_and_the_next_runs_once_one_does(fleet):
    client = fleet.start(0, "--full-timeout=1")
    client.register_plugin(WorkerPlugin(), name="stage")
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(NO_ROOM)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("full")
    with pytest.raises(ClusterFull, match="plugin stage can't be stored"):
        client.submit(abs, -1).result(60)
    (site / "room").touch()
    eventually(lambda: not fleet.status()["workers"][0]["paused"])
    assert client.submit(abs, -2).result(60) == 2
