# The `FSSPEC_` variables of a job are ignored, once its worker has imported fsspec

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A job was given `FSSPEC_S3_ENDPOINT_URL` with `job_environment`. On a new worker it wrote to that server. After any job with a dataframe, it overwrote the object on the default server of the worker, with no error.
- **Cause:** fsspec reads its variables once, on import, and workers import it ahead of tasks. `Variables.put_back` hands on `DASK_` variables and `TZ`, but not these, and `is_read_at_start` does not refuse them.
- **Fix:** A job's `FSSPEC_` variables are given to fsspec's settings, and taken back afterwards, as Dask's are.
- **Test:** `tests/cluster/test_jobs_stores.py::test_a_job_names_its_store_with_fsspecs_own_variable`
