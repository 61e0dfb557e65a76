# A skewed merge of two indexes had to fit whole

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError` if both sides join on their index.
- **Cause:** pandas joins two indexes by other algorithms, whose order depends on whether the whole
  of each is sorted or unique.
- **Fix:** Where a merged label is repeated, as skew implies, pandas orders rows as for columns, so
  the same slices serve. Slices that match nothing get the whole's order and index name. Indexes
  of objects or of unlike types, outer merges with missing labels, and the other keys that
  [the rules](../batches.md#what-is-left-whole) list are still merged whole.
- **Cost:** Up to two more passes over the slices.
- **Test:** `tests/exchange/test_skew.py::test_a_merge_of_two_indexes_is_sliced`,
  `test_slices_of_two_indexes_give_what_dask_gives`
