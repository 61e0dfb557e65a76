# A partition that was made in batches knew more or less of its labels' spacing

Status: fixed

- **Found by:** random programs, with batches forced
- **Showed as:** The labels were right. But a MultiIndex's level of evenly spaced times had a `freq`, where one machine's has none. With pandas 2.2, a sort of sorted rows or a merge with no rows gave a plain `Index` for a `RangeIndex`.
- **Cause:** Batches' levels are joined with pandas' `union`, which infers a `freq`. pandas 2.2's `take` never gives a range, and it made both a sort's batches and the sample of an empty partition.
- **Fix:** A partition of one Parquet file says that its levels have no `freq`. Rows that a sort leaves in place keep their range, as does an empty sample. Other sources' levels are joined as before: two trials of group-bys showed no difference.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_level_of_even_times_gains_no_freq`. On pandas 2.2, the test after it and `tests/exchange/test_skew.py::test_slices_give_what_dask_gives`.
