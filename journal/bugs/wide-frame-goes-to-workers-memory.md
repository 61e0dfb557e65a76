# A wide frame was written to the workers' memory

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `to_parquet("memory://…")` of 200 columns returned, and left no files.
- **Cause:** Only pickles of up to 4 KiB were searched for that file system.
- **Fix:** The objects of Dask's readers and writers, fsspec, Zarr and xarray are searched at any size.
- **Cost:** None beyond the search for zip archives.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_wide_frame_is_not_written_to_the_workers_memory`
