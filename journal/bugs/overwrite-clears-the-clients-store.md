# A job with its own store clears the client's

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** Inside `job_environment` with `AWS_ENDPOINT_URL` or `FSSPEC_S3_ENDPOINT_URL`,
  `overwrite=True` removed the folder on the client's default server, and wrote beside the old files
  on the job's. `read_parquet` listed one and read the other. Nothing raised.
- **Cause:** Only tasks get the variables, but Dask lists and clears in the client.
- **Fix:** File systems that the client opens inside the block get the job's settings as options.
  One from outside that tasks would take for another server clears nothing, and raises. Planning
  also failed whenever fsspec had settings for S3, which is mended too.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_job_clears_the_store_that_it_writes_to`
  and those that follow it
