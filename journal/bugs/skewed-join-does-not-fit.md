# A skewed join against a table's index was not sliced

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError`, where the same join on columns passed.
- **Cause:** Only merges that drop both indexes were sliced.
- **Fix:** A merge of one side's column with the other's index is sliced, and keeps the labels that
  pandas gives. One of two indexes is still merged whole.
- **Cost:** None.
- **Test:** `tests/exchange/test_skew.py::test_a_merge_with_one_sides_index_is_sliced`
