# After an upgrade, making one nullable column of 0.2 or 0.3 again changed the bytes of the next

Status: fixed

- **Found by:** the search for the cause of [a like failure](upgrade-set-index-diverges.md)
- **Showed as:** Six published futures of 0.2 or 0.3 held frames with an `Int64` column. After an upgrade
  and the loss of their worker they raised `ResultDiverged`, though their own release made them again.
- **Cause:** Such results are compared by their bytes, which hold the cache of a dtype that the whole
  process shares. Finding a result's meaning, which those releases did not do, filled that cache.
- **Fix:** The meaning takes the type from the column's data.
- **Cost:** None. Meanings are the same.
- **Test:** `tests/upgrade/test_later_pandas.py::test_storing_a_nullable_column_of_03_does_not_change_the_bytes_of_the_next`
