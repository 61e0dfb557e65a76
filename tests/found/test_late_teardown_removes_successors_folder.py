"""An unregistered plugin's teardowns leave alone what the next plugin has set up."""

import shutil
import time

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually


@pytest.mark.parametrize("has_rows", [False, True])
def test_a_slow_teardown_spares_the_next_plugins_folder(fleet, has_rows):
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
