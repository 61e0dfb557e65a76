"""The client's working folder is not the workers', and Dask's readers and writers get its paths."""

import os
import sqlite3
from contextlib import closing

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.array import image

from slackwater import Client, LocalCluster


@pytest.fixture(scope="module")
def elsewhere(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path_factory.mktemp("workers"))
        cluster = LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="2GiB")
    with cluster:
        yield cluster


@pytest.fixture
def client(elsewhere, tmp_path, monkeypatch):
    (folder := tmp_path / "100%41 #?").mkdir()
    monkeypatch.chdir(folder)
    with Client(elsewhere) as client:
        yield client


def frame():
    return dd.from_pandas(pd.DataFrame({"a": range(4), "b": range(4, 8)}), 2)


def rows(path):
    with closing(sqlite3.connect(path)) as database:
        return [b for (b,) in database.execute("select b from t")]


@pytest.mark.parametrize("uri", ["sqlite:///r.db", "sqlite:///file:r.db?uri=true&mode=rwc"])
def test_sqlite(client, uri):
    for _ in range(2):
        os.mkdir("deeper")
        os.chdir("deeper")
        frame().to_sql("t", uri)
        assert rows("r.db") == [4, 5, 6, 7]
        assert list(dd.read_sql_table("t", uri, "a", npartitions=2).b.compute()) == [4, 5, 6, 7]


def test_an_absolute_sqlite_path_needs_no_working_folder(client, tmp_path):
    frame().to_sql("t", f"sqlite:///{tmp_path}/r.db")
    os.rmdir(os.getcwd())
    frame().to_sql("t", f"sqlite:///{tmp_path}/r.db", if_exists="append")
    assert rows(tmp_path / "r.db") == [4, 5, 6, 7] * 2


def test_npy_stack(client):
    da.to_npy_stack("stack", da.arange(4, chunks=2))
    assert sorted(os.listdir("stack")) == ["0.npy", "1.npy", "info"]
    assert da.from_npy_stack("stack").compute().tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("path", ["a.h5", "a*.h5"])
def test_hdf(client, path):
    pytest.importorskip("tables")
    names = frame().to_hdf(path, "/k")
    assert set(names) == set(os.listdir())
    assert list(dd.read_hdf(path, "/k").b.compute()) == [4, 5, 6, 7]


def test_images(client, monkeypatch):
    monkeypatch.setattr(image, "sk_imread", np.load, raising=False)  # the default reader
    os.mkdir("[1]")
    os.chdir("[1]")
    for n in range(2):
        np.save(f"{n}.npy", np.full((2, 2), n))
    assert image.imread("*.npy").sum(axis=(1, 2)).compute().tolist() == [0, 4]


def test_arrays_are_written_to_hdf5(client):
    h5py = pytest.importorskip("h5py")
    values = np.arange(35.0).reshape(5, 7)
    array = da.from_array(values, chunks=(2, 3))
    (array + 1).to_hdf5("a.h5", "/x", compression="gzip")
    da.to_hdf5("a.h5", {"/t": array.T, "/same": array.T, "/sum": array.sum()}, chunks=None)
    with h5py.File("a.h5") as file:
        assert np.array_equal(file["x"], values + 1) and file["x"].chunks == (2, 3)
        assert np.array_equal(file["t"], values.T) and np.array_equal(file["same"], values.T)
        assert file["sum"][()] == values.sum()
