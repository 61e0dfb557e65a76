# On pandas 2.2, a shuffled merge's columns shared other blocks than Dask's

Status: fixed

- **Found by:** running the random shuffled merges on pandas 2.2.3, where 11 of 30 seeds failed
- **Showed as:** Values, order and types were Dask's, but more columns shared one of pandas' blocks. A later total of floats across columns could then differ in its last bits. It took a merge large enough to be sliced.
- **Cause:** pandas 2 joins blocks of one type whenever it copies a frame. `set_axis` copies, and labelled the joined batches. Its merge copies each side, so integers that a missing match widens join that side's floats, which they did not in a slice that was widened afterwards.
- **Fix:** Labels are set in place. A widened slice takes those blocks from a merged row that has the whole's types. An outer merge may have no such row, so each side's are taken from the slice that widened it.
- **Cost:** none
- **Test:** `tests/lookups/test_graphs.py::test_a_shuffled_merge_uses_the_index_that_measured_it` and `::test_an_outer_merge_that_widens_both_sides_has_dasks_blocks`, on pandas 2.2
