# `to_zarr` with a relative path leaves an array of zeros

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** The client's working folder is not the workers' (workers that are separate
  programs, or a `chdir` after `Client()`). `array.to_zarr("out.zarr")` returns, with the metadata
  in the client's folder and the chunks in the workers'. The array reads as all zeros, with no
  error. One machine's answer is right, and so is xarray's `to_zarr`. dask.distributed gives the
  same zeros.
- **Cause:** Zarr's `LocalStore` keeps its root as it was given. `graph/hazards.py` (`_store_chunk`,
  `_check_target`) neither makes it absolute in the client nor refuses a store that lacks the
  array's metadata.
- **Fix:** A local Zarr store is pickled with its absolute path, as fsspec's and xarray's paths are.
- **Cost:** Workers must see the store at the client's absolute path.
- **Test:**
  `tests/libraries/test_zarr_paths.py::test_to_zarr_writes_where_the_client_means`
