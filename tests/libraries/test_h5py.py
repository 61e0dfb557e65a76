"""h5py's objects that are open for reading, as inputs and as results."""

import os

import dask.array as da
import h5py
import numpy as np
import pytest

VALUES = np.arange(12.0)


@pytest.fixture
def path(tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file["group/x"] = VALUES
    return path


def test_as_inputs(client, path):
    with h5py.File(path) as file:
        array = da.from_array(file["group/x"], chunks=4)
        assert array.sum().compute(scheduler=client.get) == VALUES.sum()
        assert client.submit(lambda group: group["x"][3], file["group"]).result() == 3
        assert client.submit(lambda whole: list(whole), file).result() == ["group"]


def test_as_a_result(client, path):
    dataset = client.submit(lambda: h5py.File(path)["group/x"])
    assert np.array_equal(dataset.result(), VALUES)
    os.remove(path)
    assert client.submit(lambda each: each[3], dataset).result() == 3


def test_another_file_in_its_place_is_not_read(client, path):
    with h5py.File(path) as file:
        dataset = client.scatter([file["group/x"]])[0]
    with h5py.File(path, "w") as file:
        file["group/x"] = np.zeros(100)
    with pytest.raises(OSError, match="has changed"):
        client.submit(lambda each: each[3], dataset).result()


def test_one_that_is_open_for_writing_is_refused(client, path):
    with h5py.File(path, "a") as file, pytest.raises(Exception, match="can't be pickled"):
        client.submit(len, file["group/x"]).result()
