"""A relative path to a Zarr store is the client's."""

import dask.array as da
import pytest

zarr = pytest.importorskip("zarr")


@pytest.mark.parametrize("is_relative", [False, True])
def test_to_zarr_writes_where_the_client_means(fleet, tmp_path, monkeypatch, is_relative):
    fleet.start(workers=1, cap="512MiB")
    client = fleet.client(set_as_default=True)
    (folder := tmp_path / "client").mkdir()
    monkeypatch.chdir(folder)
    path = "out.zarr" if is_relative else str(folder / "out.zarr")
    with client:
        da.ones(4, chunks=2).to_zarr(path)
    assert zarr.open_array(path)[:].tolist() == [1, 1, 1, 1]


def test_a_zipped_array_is_read_where_the_client_means(fleet, tmp_path, monkeypatch):
    client = fleet.start(workers=1, cap="512MiB")
    (folder := tmp_path / "client").mkdir()
    monkeypatch.chdir(folder)
    with zarr.storage.ZipStore("in.zip", mode="w") as store:
        zarr.create_array(store, shape=(4,), dtype="i8")[:] = 1
    with zarr.storage.ZipStore("in.zip", mode="r") as store:
        array = da.from_zarr(zarr.open_array(store, mode="r"))
        assert client.compute(array.sum()).result(60) == 4
