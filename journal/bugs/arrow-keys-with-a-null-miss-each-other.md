# A large join on Arrow's integers lost 44% of its rows

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** 1.7 million rows of 3 million, with no error, if each file had one null key. `drop_duplicates` and `nunique` were wrong too.
- **Cause:** Buckets were chosen by pandas' hash, which takes a batch's integers as floats if one is null.
- **Fix:** Each [listed type](../exact-operations.md) is hashed by its own values. Others are left whole.
- **Test:** `tests/batches/test_exact.py::test_equal_keys_meet_in_a_bucket`
