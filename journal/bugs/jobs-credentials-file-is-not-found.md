# A job's profile is not looked for in the job's credentials file

Status: fixed

- **Found by:** an independent test of the latest fixes, which compared them with the release
- **Showed as:** Inside `job_environment` with `AWS_SHARED_CREDENTIALS_FILE` and `AWS_PROFILE`,
  reads and writes of S3 raised `ProfileNotFound` in the client.
- **Cause:** `dask_compat/job_stores.py` passes on the job's profile, but botocore looks for it in
  the client's own files.
- **Fix:** The client takes the profile's keys from the job's own file, if it can read that.
- **Test:**
  `tests/libraries/test_needless_refusals.py::test_a_jobs_profile_is_in_its_own_credentials_file`
