"""A plugin's teardown must write the rows of a replaced task process to the real file."""

import pytest

from slackwater import WorkerPlugin, get_worker


@pytest.mark.parametrize("mode", ["a", "a+", "w+"])
def test_a_replaced_processs_rows_reach_the_plugins_file(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "rows"

    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows, self.file = [], path.open(mode)

        def teardown(self, worker):
            self.file.writelines(self.rows)
            self.file.close()

    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
        client.run(int)  # which replaces the task process
    fleet.stop("w0")
    assert sorted(path.read_text()) == ["a", "b", "c"]
