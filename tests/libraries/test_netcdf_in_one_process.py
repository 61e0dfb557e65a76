"""netCDF files that only the client can write are the ones that one machine writes."""

import io

import dask
import numpy as np
import pandas as pd
import pytest
import xarray as xr


@pytest.fixture
def data():
    times = pd.date_range("2020-01-01", periods=6, unit="ns").to_numpy()
    values = np.arange(24.0).reshape(6, 4)
    variables = {"a": (("t", "x"), values), "when": ("t", times), "name": ("t", list("abcdef"))}
    data = xr.Dataset(variables).chunk(t=2, x=2)
    data.when.encoding = {"units": "days since 2020-01-01", "dtype": "int32"}
    return data.assign(total=data.a.sum())


def to_file_object(data, _):
    class KeptOpen(io.BytesIO):
        def close(self):
            pass

    data.to_netcdf(file := KeptOpen(), engine="scipy")
    return file.getvalue()


def to_path(data, folder):
    data.to_netcdf(folder / "a.nc", engine="scipy")
    return (folder / "a.nc").read_bytes()


WRITERS = {
    "netcdf4": lambda data, _: data.to_netcdf(engine="netcdf4"),
    "scipy": lambda data, _: data.to_netcdf(engine="scipy"),
    "array": lambda data, _: data.a.to_netcdf(engine="netcdf4"),
    "tree": lambda data, _: xr.DataTree.from_dict({"g": data}).to_netcdf(engine="netcdf4"),
    "file object": to_file_object,
    "scipy to a path": to_path,
}


@pytest.mark.parametrize("name", WRITERS)
def test_the_file_is_one_machines(default, data, tmp_path, name):
    with dask.config.set(scheduler="sync"):
        expected = bytes(WRITERS[name](data, tmp_path))
    written = bytes(WRITERS[name](data, tmp_path))
    assert default.session.latest_job
    if written.startswith(b"CDF"):
        assert written == expected
    else:  # HDF5 lays a file out in the order of its writes
        trees = [xr.load_datatree(each, engine="netcdf4") for each in (written, expected)]
        xr.testing.assert_identical(*trees)
