# `isin([1, None])` dropped the null rows of a large file

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** 400,000 rows were missing, with no error.
- **Cause:** pandas matches `None` with NaN only in a column of over a million rows, and a batch is shorter.
- **Fix:** `isin` is cut only if its values are of the column's kind, with no null.
- **Test:** `tests/batches/test_exact.py::test_parts_give_what_the_whole_gives`
