"""What a registered plugin has set up must last while its worker does."""

import os
import shutil
import tempfile

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually

BUG = pytest.mark.xfail(strict=True, reason="a replaced process tears down what all inherited")


@pytest.mark.parametrize("counts", [False, pytest.param(True, marks=BUG)])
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
