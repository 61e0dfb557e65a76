# With a tied plugin, every job uses the S3 server and keys of the first

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** Two clients each set `AWS_ENDPOINT_URL` and `AWS_ACCESS_KEY_ID` with `job_environment`. The second read the object on the server of the first, with no error. The readers of Dask and pandas, and `boto3.client`, all signed with the key of the first.
- **Cause:** Tied tasks run in one process, where only `os.environ` changes between jobs. fsspec caches its file systems, and boto3 its default session. `Variables.outdated_by` sees only what was read during an import.
- **Fix:** As a process takes up or puts down a job's variables, it forgets fsspec's file systems, and sets boto3's default session aside. A client that the user's own module keeps is still shared, as on Dask.
- **Test:** `tests/cluster/test_jobs_stores.py::test_each_job_has_its_own_store_beside_a_tied_plugin`
