# A partition that is made in batches may know more or less of its labels' spacing

Status: open

- **Found by:** random programs, with batches forced
- **Showed as:** The labels are right. But a MultiIndex's level of evenly spaced times had a `freq`, where one machine's has none. With pandas 2.2, a sort of sorted rows or a merge with no rows gave a plain `Index` for a `RangeIndex`.
- **Cause:** Batches' levels are joined with pandas' `union`, which infers a `freq`. pandas 2.2's sort keeps a range if no row moves, but its `take` does not. The merge's case is not traced.
- **Fix:** In part. A Parquet file says that its levels have no `freq`, and a sort keeps the range of rows that stay. The merge with no rows on pandas 2.2 is left. Other sources' levels are joined as before.
- **Cost:** none
- **Test:** `tests/exchange/test_skew.py::test_a_merge_with_no_rows_has_a_range_on_pandas_2`. The fixed parts are in `tests/random_programs/test_finds.py`.
