# The fence stops idle statements, and misses a frame added to DuckDB

Status: fixed

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** `DataLost` after one lost worker, for a reader of SQLite whose `INSERT OR IGNORE` or
  `DELETE` matched no row, and for a task that emptied a file after opening it. A refill that reset
  `sqlite_sequence` was stopped with its table empty. The release ran all three. DuckDB's `append`
  silently added its rows again, as on the release.
- **Cause:** Statements were judged by their text alone. A first run noted only what `open` emptied.
  `append` sends no SQL.
- **Fix:** A statement to another's file runs, and the run is stopped if a row changed, or at its first
  write. `ftruncate` to nothing makes a file the run's own. `append` is read as an insert.
- **Cost:** After such a statement, the run can't create a table in that file. After it has created
  one, such a statement is stopped at once.
- **Test:** `tests/task/test_fenced_databases.py` and
  `tests/task/test_fence.py::test_a_file_that_it_empties_after_opening_it_is_its_own`
