"""A plugin whose teardown writes its rows out, and then cleans up, must lose none of them."""

import shutil
import tempfile
from pathlib import Path

import pytest

from slackwater import WorkerPlugin, get_worker

lost = pytest.mark.xfail(strict=True, reason="the first of the teardowns removes the folder")


@pytest.mark.parametrize("cleans_up", [False, pytest.param(True, marks=lost)])
def test_all_rows_pass_through_a_folder_that_teardown_removes(fleet, cleans_up):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows, self.staging = [], Path(tempfile.mkdtemp(dir=path.parent))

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
    fleet.stop("w0")
    assert sorted(path.read_text()) == ["a", "b", "c"]
