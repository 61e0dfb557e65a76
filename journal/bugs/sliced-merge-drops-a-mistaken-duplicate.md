# A sliced merge drops rows whose keys differ only after a NUL

Status: fixed

- **Found by:** an independent test of [the fix for large text tables](large-text-table-thrashes.md), with random merges
- **Showed as:** On pandas 2, an outer merge on two columns lost the rows of `"a\0c"` if `"a\0b"` came first. Before that fix, it failed with a `ValueError` from NumPy.
- **Cause:** `drop_duplicates` takes those objects for equal, and a merge does not. So a row had no place among its own side's distinct keys, which had come to mean that it was not needed.
- **Fix:** If a side's key is not among its own distinct keys, the merge is not sliced.
- **Test:** `tests/exchange/test_led_merges.py::test_no_row_is_lost_if_a_key_is_mistaken_for_a_duplicate`
