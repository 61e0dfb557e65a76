# `Series.map` of another Dask series failed without `meta`

Status: fixed

- **Found by:** Dask's own tests, run on a cluster
- **Showed as:** `NotImplementedError`, in the client. No release had it.
- **Cause:** The copy that takes the mapper's index worked out its `_meta` from its operands, and an index has none.
- **Fix:** The copy is given the original's.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_series_is_mapped_through_a_lazy_one_with_no_meta`
