# The fence stops updates that could be repeated

Status: open

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** `DataLost` after one lost worker, where the release succeeded, for a task with a large
  result that upserts into SQLite or DuckDB, or deletes some rows and inserts them again, even in its
  own file. Likewise with `backup` into an older database, an older `shelve`, or a table in an attached
  `:memory:`. One that refills `t` in DuckDB and then updates `main.t` is stopped between the two.
  So is a reader of SQLite whose `INSERT OR IGNORE` or `DELETE` matches no row, and a task that
  truncates an older file which it opened with `r+` or `a+`. `repeatable` avoids it.
- **Cause:** A statement's text does not show whether it adds rows again. The release allowed all of
  them, and so doubled rows silently.
- **Next:** In a file that is as the last run left it, compare the changed tables before each commit.
  Allowing every `DELETE ... WHERE` would let one that pops a queue take a second row. Allowing
  statements that match no row was tried, and [lost rows](looser-fence-loses-rows.md).
- **Tried:** Letting an upsert through if it adds no row [overwrote a total](second-run-upserts-other-values.md).
- **Test:** `tests/task/test_fenced_databases.py::test_it_may_put_its_own_rows_in_place_again` and
  `test_a_reader_may_send_statements_that_change_nothing`
