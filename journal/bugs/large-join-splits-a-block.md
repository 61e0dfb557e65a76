# A join of two large sides had other blocks than one machine's

Status: fixed

- **Found by:** the comparison of each listed type with pandas
- **Showed as:** Columns of one type that were not evenly spaced no longer shared a block, which can show in the last digits of totals.
- **Cause:** Popping the columns that number the rows splits such a block.
- **Fix:** The blocks are noted first, and put back.
- **Test:** `tests/batches/test_exact.py::test_what_once_depended_on_the_cap`
