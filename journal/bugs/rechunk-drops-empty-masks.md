# A rechunk dropped the masks of blocks with no masked cell

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** `(~block.mask).sum()` totalled 964 for 2,392.
- **Cause:** NumPy drops an empty mask whenever it joins arrays, so the result depends on all that
  each of Dask's steps joins. One exchange stood for several steps.
- **Fix:** An array whose `meta` is masked is rechunked in Dask's own steps, each an exchange.
- **Cost:** Such an array moves once for each step.
- **Test:** `tests/graph/test_last_digits.py::test_a_jobs_bytes`
