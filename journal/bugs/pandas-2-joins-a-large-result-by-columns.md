# With pandas 2, a large computed frame had other sums

Status: fixed

- **Found by:** an independent reading of what the code assumes of its libraries
- **Showed as:** All ten totals differed in their last digits, if partitions wrapped NumPy matrices.
- **Cause:** The client's blocks were put together by `concat` and a list of columns, which copy there, column by column.
- **Fix:** The frame is made of those very blocks.
- **Test:** `tests/batches/test_layouts.py::test_joined_floats_still_lie_row_by_row`
