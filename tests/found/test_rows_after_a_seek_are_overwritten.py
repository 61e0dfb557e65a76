"""Rows that tasks add to a file of set-up must all be there, however they reached its end."""

import numpy as np
import pytest

from slackwater import get_worker


@pytest.mark.parametrize("mode", ["wb", "w+b"])
@pytest.mark.parametrize("looks_back", [False, True])
def test_rows_that_tasks_add_after_a_seek_are_kept(fleet, mode, looks_back):
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open(mode)

    def add(number):
        file, row = get_worker().rows, np.array([number])
        if not looks_back:
            return row.tofile(file)
        end = file.tell()
        file.seek(0)
        file.seek(end)
        file.write(row.tobytes())
        return file.flush()

    client.run(open_rows)
    for number in range(6):
        client.submit(add, number).result(60)
        if number % 2:
            client.run(int)  # which replaces the task process
    assert np.fromfile(path, int).tolist() == list(range(6))
