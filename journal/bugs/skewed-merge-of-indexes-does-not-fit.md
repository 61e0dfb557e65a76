# A skewed merge that can't be sliced exactly must fit whole

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError` if both sides join on their index, or the keys are of the kinds
  that docs/exchanges.md lists.
- **Cause:** pandas joins two indexes by other algorithms, whose order depends on whether the whole
  of each is sorted or unique.
- **Fix:** Not tried yet.
- **Cost:** None.
- **Test:** `tests/exchange/test_skew.py::test_a_merge_of_two_indexes_is_sliced`
