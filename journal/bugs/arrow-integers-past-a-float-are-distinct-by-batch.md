# Distinct rows of large Arrow integers depended on the cap

Status: fixed

- **Found by:** the comparison of each listed type with pandas
- **Showed as:** More distinct rows than on one machine, for keys past 2⁵³ beside a null.
- **Cause:** pandas' `duplicated` compares them as floats if one is null, so only in some batches.
- **Fix:** `drop_duplicates` and sliced merges leave such a key whole.
- **Test:** `tests/batches/test_exact.py::test_what_once_depended_on_the_cap`
