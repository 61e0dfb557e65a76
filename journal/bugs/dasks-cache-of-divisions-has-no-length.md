# Six of Dask's own tests failed on its cache of divisions

Status: fixed

- **Found by:** a run of Dask's own tests, beside version 0.4
- **Showed as:** `TypeError: object of type '_ByKit' has no len()`, or a cache that stayed empty. No result was wrong.
- **Cause:** The wrapper that keeps each job's divisions apart passed on only what Dask's own code asks of the cache.
- **Fix:** It also passes on `len` and assignments to attributes.
- **Cost:** none
- **Test:** `tests/graph/test_dask_compat.py::test_dasks_cache_of_divisions_can_be_counted_and_emptied`
