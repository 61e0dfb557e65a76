# A large group-by with few groups could have its index's levels in another order

Status: fixed

- **Found by:** random programs
- **Showed as:** The rows and labels were right, but `index.levels` was sorted, where one machine has them as they come. No release had it.
- **Cause:** Each batch's levels were sorted, and were put back in order only where several batches were joined.
- **Fix:** Each batch's are in the order of its rows.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_levels_of_totals_that_fit_one_batch_are_in_the_order_of_their_rows`
