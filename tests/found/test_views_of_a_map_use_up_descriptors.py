"""A joblib call may take any number of views of one memory map."""

import resource
import tempfile

import joblib
import numpy as np
import pytest


@pytest.mark.parametrize("count", [100, 1100])
def test_a_call_that_takes_a_maps_rows_can_open_files(fleet, count):
    client = fleet.start(1)
    client.run(resource.setrlimit, resource.RLIMIT_NOFILE, (1024, 1024))
    table = np.memmap(fleet.folder / "table", float, "w+", shape=(count, 1))
    table[:] = 1

    def total(rows):
        with tempfile.TemporaryFile(), tempfile.TemporaryFile():
            return sum(float(row[0]) for row in rows)

    with joblib.parallel_config(backend="slackwater", client=client):
        assert joblib.Parallel(2)([joblib.delayed(total)(list(table))]) == [count]
