# The fence stops updates that could be repeated

Status: fixed

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** `DataLost` after one lost worker, where the release succeeded, for a task with a large
  result that upserts into SQLite or DuckDB, or deletes some rows and inserts them again, even in its
  own file. Likewise with `backup` into an older database, an older `shelve`, or a table in an attached
  `:memory:`. One that refills `t` in DuckDB and then updates `main.t` is stopped between the two.
  So is a reader of SQLite whose `INSERT OR IGNORE` or `DELETE` matches no row, and a task that
  truncates an older file which it opened with `r+` or `a+`. `repeatable` avoids it.
- **Cause:** A statement's text does not show whether it adds rows again. The release allowed all of
  them, and so doubled rows silently.
- **Tried:** Letting an upsert through if it adds no row [overwrote a total](second-run-upserts-other-values.md).
- **Fix:** Such a task's result is saved at any size, within its user's allowance, so it does not run again. A statement that changes nothing passes, since only the gate judges these files.
- **Cost:** Past the allowance, a task that changes an older SQLite or DuckDB file in any way fails with `DataLost`, with the file unharmed.
- **Test:** `tests/task/test_fenced_databases.py::test_it_may_send_statements_that_change_nothing`
