# A job with its own store clears the client's

Status: open

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** Inside `job_environment` with `AWS_ENDPOINT_URL` or `FSSPEC_S3_ENDPOINT_URL`,
  `overwrite=True` removed the folder on the client's default server, and wrote beside the old files
  on the job's. `read_parquet` listed one and read the other. Nothing raised.
- **Cause:** Only tasks get the variables, but Dask lists and clears in the client.
- **Fix:** None yet.
- **Test:**
  `tests/libraries/test_later_writes_open.py::test_a_job_clears_the_store_that_it_writes_to`
