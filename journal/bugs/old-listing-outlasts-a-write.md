# A file that was just written was read by its old listing

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `read_csv` of the names that `to_csv` had returned gave 200 of 2,000 rows.
  `read_parquet` used an old plan, and xarray missed a new variable.
- **Cause:** Listings were forgotten in fsspec's `sync`. The planner and Zarr await s3fs directly.
- **Fix:** They are forgotten as anyone asks the cache whether it has one.
- **Test:**
  `tests/objects/test_listing.py::test_every_caller_forgets_a_listing_once_a_task_may_have_written`
