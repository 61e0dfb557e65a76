"""What tasks write to a file that `client.run` opened must all be there."""

import pytest

from slackwater import get_worker

BUG = pytest.mark.xfail(strict=True, reason="each fork writes from the same position")


@pytest.mark.parametrize("mode", ["w", pytest.param("w+", marks=BUG)])
def test_task_processes_keep_each_others_rows(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open(mode, buffering=1)

    client.run(open_rows)
    for row in "abc":
        client.submit(lambda row: get_worker().rows.write(f"{row}\n"), row).result(60)
        client.run(int)  # which replaces the task process
    assert path.read_text().split() == ["a", "b", "c"]
