# `overwrite=True` deleted the job's own input

Status: fixed

- **Found by:** an independent test of daily work
- **Showed as:** `read_parquet(p).to_parquet(p, overwrite=True)` removed the files and then failed,
  if `p` was relative or a URL. With Zarr and `mode="w"` it wrote fill values, with no error.
- **Cause:** Dask compares the paths as they were typed, and only for Parquet. Our own check was
  only for Arrow's local file system.
- **Fix:** One check compares the files that Dask's readers of frames have planned, or the Zarr
  arrays that a graph reads, with what would be cleared. It raises before anything is removed.
- **Test:** `tests/libraries/test_later_writes.py::test_a_jobs_own_input_is_not_cleared` and the two
  that follow it
