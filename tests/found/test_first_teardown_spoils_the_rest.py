"""A plugin whose teardown writes its rows out, and then cleans up, must lose none of them."""

import shutil
import tempfile
from pathlib import Path

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually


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
