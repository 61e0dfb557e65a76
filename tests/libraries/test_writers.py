"""xarray's writers, which several processes must take turns in."""

import dask.array as da
import numpy as np
import pytest
import xarray as xr


@pytest.fixture
def data():
    values = np.random.default_rng(0).random((24, 30))
    variables = {name: (("t", "x"), da.from_array(values, (2, 15)) * 2) for name in "ab"}
    return xr.Dataset(variables, {"t": range(24)})


@pytest.mark.parametrize(
    "options", [{}, {"encoding": {"a": {"zlib": True}}}, {"format": "NETCDF3_64BIT"}]
)
def test_to_netcdf(default, data, tmp_path, options):
    data.to_netcdf(tmp_path / "a.nc", engine="netcdf4", **options)
    with xr.open_dataset(tmp_path / "a.nc", chunks={"t": 5}) as opened:
        (opened + 1).to_netcdf(tmp_path / "b.nc", compute=False).compute()
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "b.nc"), data.compute() + 1)


def test_save_mfdataset(default, data, tmp_path):
    paths = [tmp_path / f"{index}.nc" for index in range(3)]
    xr.save_mfdataset([data.isel(t=slice(8 * n, 8 * n + 8)) for n in range(3)], paths)
    with xr.open_mfdataset(paths, parallel=True) as opened:
        xr.testing.assert_equal(opened.compute(), data.compute())


def test_to_zarr_whole_appended_and_by_region(default, data, tmp_path):
    path, options = tmp_path / "a.zarr", {"consolidated": False}
    data.isel(t=slice(12)).to_zarr(path, **options)
    (data * 0).isel(t=slice(12, None)).to_zarr(path, append_dim="t", **options)
    data.isel(t=slice(12, None)).to_zarr(path, region="auto", **options)
    xr.testing.assert_equal(xr.open_zarr(path, **options).compute(), data.compute())
