# `to_netcdf` can't give bytes while a client is the default

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** `to_netcdf(engine="netcdf4")` of a chunked dataset, with no path, raises, where one
  machine gives the file's bytes. So do an open file, and `engine="scipy"` with any target.
  dask.distributed raises too.
- **Cause:** xarray is told that several processes write. It closes the file, and sends the workers
  a target that exists only in the client.
- **Fix:** For these targets the cluster computes the encoded arrays, and the client writes them
  (`bridge/netcdf.py`).
- **Cost:** The client holds all of the data while it writes.
- **Test:** `tests/libraries/test_netcdf_in_one_process.py::test_the_file_is_one_machines`
