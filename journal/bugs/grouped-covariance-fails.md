# `groupby(...).cov()` and `corr()` failed

Status: fixed

- **Found by:** Dask's own tests, run on a cluster
- **Showed as:** `ValueError: Expected iterable of tuples`, in the client. No release had it.
- **Cause:** The planner of batches asked for the `_meta` of every reduction's first step. This one gives a tuple, which has none.
- **Fix:** It looks at the kind of reduction first.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_reduction_whose_first_step_has_no_meta`
