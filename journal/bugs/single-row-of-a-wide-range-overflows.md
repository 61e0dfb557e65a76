# A shuffle failed on a single row whose range has a step of over 64 bits

Status: fixed

- **Found by:** random programs, on extreme labels
- **Showed as:** `OverflowError` from pandas' `take`. With several such rows, Dask's own shuffle raises it too.
- **Cause:** To learn how a row's floats would lie, it was taken twice with its labels, which pandas multiplies by the step.
- **Fix:** It is taken without them (`exchange/sharing.py`).
- **Test:** `tests/exchange/test_sharing.py::test_a_single_row_is_cut_whatever_the_step_of_its_range`
