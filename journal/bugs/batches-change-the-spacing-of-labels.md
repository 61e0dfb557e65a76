# A partition that is made in batches may know more or less of its labels' spacing

Status: open

- **Found by:** random programs, with batches forced
- **Showed as:** The labels are right. But a MultiIndex's level of evenly spaced times has a `freq`, where one machine's has none. With pandas 2.2, a sort of sorted rows or a merge with no rows gives a plain `Index` for a `RangeIndex`.
- **Cause:** Batches' levels are joined with pandas' `union`, which infers a `freq`. pandas 2.2 keeps a range only where it takes no rows at all.
- **Fix:** None yet. A source would have to say whether its whole is a concatenation, whose levels do get a `freq`.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_level_of_even_times_gains_no_freq`
