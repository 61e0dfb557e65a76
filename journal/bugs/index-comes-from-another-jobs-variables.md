# `set_index` reused the divisions of a job with other variables

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A live run found none of its 50 rows after a test run of the same pipeline.
- **Cause:** Dask remembers divisions by the expression's name alone.
- **Fix:** Within a `job_environment` they are remembered by its kit too. A frame that is still alive keeps the divisions that it has, as in Dask.
- **Cost:** They are computed once for each kit.
- **Test:** `tests/cluster/test_kits.py::test_an_index_has_the_divisions_of_its_own_jobs_data`
