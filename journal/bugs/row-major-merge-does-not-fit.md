# A skewed merge of floats that lie row by row is no longer sliced

Status: open

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** with a 51 MiB heavy key in a frame made from a matrix with `copy=False`, a merge under a cap of 256 MiB ends in `TaskMemoryError`. The same values column by column are merged. 0.3 finished such a merge, with a last-bit difference.
- **Cause:** `exchange/columns.py:29` now sends such frames pickled, and `Side.rows` (`exchange/slices.py:47`) counts each pickle as one row, so `sliced._plan` sees 12 rows for 600,000 and merges them whole.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_row_major_merge.py::test_a_skewed_merge_fits`
