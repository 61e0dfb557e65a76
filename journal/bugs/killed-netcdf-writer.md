# A killed worker could ruin a netCDF file

Status: fixed

- **Found by:** a test that destroyed the only worker's machine
- **Showed as:** Now and then, a wait of minutes and an error.
- **Cause:** Probably a file left unreadable in the middle of a write. That was not traced.
- **Fix:** The client writes a new file, a chunk at a time, as for `to_hdf5`. Appends, lazy writes
  and `save_mfdataset` stay on the workers, and are `once`.
- **Cost:** The cluster holds the arrays meanwhile, and they pass through the client. The other
  writes fail with their worker, and refuse `retries`.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_no_task_that_writes_netcdf_is_started_again`
