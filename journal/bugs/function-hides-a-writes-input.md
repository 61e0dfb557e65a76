# `to_sql` empties a table that its own graph reads through a function

Status: fixed

- **Found by:** an independent test of the fix of [views as inputs](view-hides-a-writes-input.md)
- **Showed as:** On PostgreSQL, a view reads the target through a volatile function. `to_sql(if_exists="delete_rows")` or `"replace"` raised nothing, and left only some of the rows.
- **Cause:** The client asked for each query's plan, which does not show what a function reads. Nor does the catalogue, since a function's body is text and may build its SQL.
- **Fix:** If a query may call a user's function, and [would change nothing](check-of-a-write-repeats-effects.md), the server runs each partition's query under `EXPLAIN ANALYZE`, in a transaction that is taken back. Its locks then name every table that was read. That costs one more run of the queries, with no rows sent, when a table of the same database is replaced. A reader whose `engine_kwargs` are out of sight is tried on the writer's connection. Other databases' functions, and reads over a second connection as with `dblink`, are still unseen.
- **Test:** `tests/libraries/test_hidden_inputs.py::test_a_table_that_a_function_reads_is_not_emptied`
