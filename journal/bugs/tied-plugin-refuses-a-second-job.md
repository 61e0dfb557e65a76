# With a tied plugin, a job that imports numba makes jobs with other variables fail

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** The first job on a worker had variables, and used a dataframe. A job with another value then failed with `RuntimeError`: it "takes a result that can't be pickled", and `fsspec.config` "has read another job's" variable. It took no such result.
- **Cause:** fsspec goes through all of `os.environ` as it is imported, and so does numba. `dask.dataframe` imports both. `Variables.outdated_by` counted that as a read of each variable, and a tied process can't be replaced.
- **Fix:** fsspec is told its variables. The passes of numba and tqdm count only for names with their own prefixes, as their sources show. Of 28 common libraries, only Prefect made another such pass. Ignoring every pass was rejected: a module that keeps `dict(os.environ)` would silently give the next job the first one's values.
- **Limit:** A job still fails if an installed module may have used another job's value there. The error names the module, the variable and the plugin.
- **Test:** `tests/cluster/test_jobs_stores.py::test_a_job_that_imported_a_library_leaves_a_tied_worker_to_the_next`
