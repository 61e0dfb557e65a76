"""Arrays that tasks add to a file of set-up must all be there, though a task has read it."""

import numpy as np
import pytest

from slackwater import get_worker


@pytest.mark.parametrize("reads", [False, True])
def test_arrays_that_tasks_add_after_a_read_are_kept(fleet, reads):
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open("w+b")

    def add(number):
        file = get_worker().rows
        np.array([number]).tofile(file)
        if reads:
            file.seek(0)
            np.fromfile(file, int)

    client.run(open_rows)
    for number in range(6):
        client.submit(add, number).result(60)
        if number % 2:
            client.run(int)  # which replaces the task process
    assert np.fromfile(path, int).tolist() == list(range(6))
