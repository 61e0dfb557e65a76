"""A worker whose spill disk has no room for a plugin."""

import os

from slackwater import WorkerPlugin
from tests.deploy.processes import eventually

NO_ROOM = """
import errno, os, re

def mkdir(path, *more, real=os.mkdir, **options):
    if re.search("-files/[0-9a-f]{32}", str(path)):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(path, *more, **options)

os.mkdir = mkdir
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
