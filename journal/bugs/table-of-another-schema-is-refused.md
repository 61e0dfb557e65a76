# `to_sql` refuses to replace a table from its namesake in another schema

Status: fixed, and never released

- **Found by:** an independent test of recent fixes
- **Showed as:** `staging.orders` could not be copied to `orders`.
- **Cause:** The guard against clearing a job's own input took a bare name for one in any schema.
- **Fix:** It asks the database which schema a bare name stands for.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_table_may_replace_its_namesake_in_another_schema`
