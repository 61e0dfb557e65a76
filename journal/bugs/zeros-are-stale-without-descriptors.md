# At its limit of open files, a paged task gets old numbers for zeros

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** `np.zeros` held a freed array's values.
- **Cause:** Clearing paged memory needs `/proc/self/maps`. With no descriptor for that nothing was cleared, and `madvise` returned 0.
- **Fix:** `madvise` fails, so `calloc` writes the zeros itself. Memory that can't be looked at counts as paged. Pages whose writing has failed are no longer dropped.
- **Test:** `tests/cluster/test_paging.py::test_memory_that_could_not_be_cleared_is_not_taken_for_zeros`
