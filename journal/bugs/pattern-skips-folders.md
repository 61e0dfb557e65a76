# A pattern skipped folders where Dask refuses them

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `read_parquet("…/*.parquet", filesystem=fs)` left out a folder named `b.parquet`,
  with no error.
- **Cause:** The planner's own search drops folders, as Dask's does unless it is given a file
  system.
- **Fix:** With a file system, Dask expands the pattern.
- **Test:**
  `tests/objects/test_listing.py::test_a_folder_that_a_pattern_matches_is_not_skipped_where_dask_refuses_it`
