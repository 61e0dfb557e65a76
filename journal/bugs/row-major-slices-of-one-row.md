# A rare filter after a sliced merge changes the last bits of row totals

Status: open

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** when the left side's floats lie row by row and a filter leaves few rows in each slice, `sum(axis=1)` differs from one machine's in its last bits, with no fault.
- **Cause:** probably that `sharing.by_rows` (`exchange/sharing.py:33`) ignores blocks of one row, so `_gather` (`dask_compat/exchanges/sliced.py:190`) puts the rows together column by column.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_row_major_merge.py::test_a_rare_filter_keeps_every_bit`
