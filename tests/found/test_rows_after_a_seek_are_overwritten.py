"""Rows that tasks add to a file of set-up must all be there, however they reached its end."""

import numpy as np
import pytest

from slackwater import get_worker

lost = pytest.mark.xfail(strict=True, reason="a seek to the end by its offset parts the position")


@pytest.mark.parametrize("mode", ["wb", pytest.param("w+b", marks=lost)])
def test_arrays_that_tasks_add_with_tofile_are_kept(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "rows"

    def open_rows(dask_worker):
        dask_worker.rows = path.open(mode)

    def add(number):
        np.array([number]).tofile(get_worker().rows)

    client.run(open_rows)
    for number in range(6):
        client.submit(add, number).result(60)
        if number % 2:
            client.run(int)  # which replaces the task process
    assert np.fromfile(path, int).tolist() == list(range(6))
