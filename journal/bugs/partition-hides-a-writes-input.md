# `to_sql` clears a partition whose table its own graph reads

Status: fixed

- **Found by:** an independent test of the fix of [a like bug](view-hides-a-writes-input.md)
- **Showed as:** On PostgreSQL, a month was read from a partitioned table and written to its partition with `if_exists="delete_rows"`. That raised nothing, and left 100 of 1,000 rows. `"replace"` loses rows too, as does clearing the table while a partition is read, or a table that a view reads through a function.
- **Cause:** `reads_table` follows only views' definitions.
- **Fix:** PostgreSQL's planner is asked which tables hold the rows of each query, and of the target. The write is refused if they share one.
- **Test:** `tests/libraries/test_hidden_inputs.py::test_a_table_and_its_partition_have_the_same_rows`
