# Frames of one row changed the last bits of totals after a merge

Status: fixed

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** when the left side's floats lie row by row and a filter leaves few rows in each
  slice, `sum(axis=1)` differed from one machine's in its last bits. So could totals after any
  merge in which a side's output, or its share of a slice, was one row.
- **Cause:** One row does not show how its block lay. And pandas repeats a lone row row by row,
  unless it has the gaps of a row that was cut out of several, as Dask's has.
- **Fix:** A sliced merge finds out how each step's floats lie from one slice with its rows taken
  twice, laid as the whole sides are. An exchange's output of one row has Dask's gaps.
- **Cost:** A sliced merge runs a slice of twice the size once for each filter.
- **Test:** `tests/exchange/test_layouts.py::test_a_rare_filter_keeps_every_bit`,
  `tests/exchange/test_skew.py::test_slices_of_one_row_do_not_decide_how_floats_lie`,
  `tests/exchange/test_sharing.py::test_floats_lie_as_dask_leaves_them`
