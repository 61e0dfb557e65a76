# Sums over a stored view differed from one machine's in their last bits

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `da.from_array(matrix, chunks=601).sum()` alone showed it.
- **Cause:** A view was stored densely, and NumPy adds a dense block in another order. Whether a
  carried value was made dense also depended on memory pressure.
- **Fix:** A view of floats keeps which axes run end to end, step or go backwards, with each gap cut
  down to one item (`serialization/views.py`). An exchange also keeps a frame's floats row by row,
  if they lay so.
- **Cost:** A view whose innermost axis steps over items takes twice its size. A stored broadcast of
  several floats is read-only, as on one machine.
- **Test:** `tests/serialization/test_views.py::test_totals_of_a_view_keep_their_last_bits`,
  `tests/exchange/test_skew.py::test_floats_that_lie_row_by_row_are_added_as_dask_adds_them`
