# `to_sql` replaces a table that its own graph reads through a view

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** On SQLite, `read_sql_table` of a view, and then `to_sql(if_exists="replace")` of the view's table, raised nothing and left 199 of 2,000 rows. Dask has no check either, but the manual promises a `ValueError`.
- **Cause:** `reads_table` compares the target only with the names in the query.
- **Fix:** The client asks the database [what each query reads](views-word-refuses-a-write.md).
- **Test:** `tests/libraries/test_unseen_inputs.py::test_a_table_that_is_read_through_a_view_is_not_replaced`
