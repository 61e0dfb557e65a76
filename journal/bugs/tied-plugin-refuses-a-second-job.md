# With a tied plugin, a job that imports numba makes jobs with other variables fail

Status: open

- **Found by:** an independent test of the connectors
- **Showed as:** The first job on a worker had variables, and used a dataframe. A job with another value then failed with `RuntimeError`: it "takes a result that can't be pickled", and `fsspec.config` "has read another job's" variable. It took no such result.
- **Cause:** fsspec goes through all of `os.environ` as it is imported, and so does numba. `dask.dataframe` imports both. `Variables.outdated_by` counts that as a read of each variable, and a tied process can't be replaced.
- **Fix:** For fsspec only, which is now told its variables. A pass over the whole environment need not count as a read, and the error should name the plugin.
- **Test:** `tests/cluster/test_jobs_stores.py::test_a_job_that_imported_a_library_leaves_a_tied_worker_to_the_next`
