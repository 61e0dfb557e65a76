# A second run repeats a move of rows within an SQLite or DuckDB file

Status: fixed

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** A task with a large result rebuilds one table from another, and empties that other.
  After a lost worker it succeeds, and both tables are empty. The release does the same. One that
  replaces a table in DuckDB, and adds to another by a relation's `insert_into`, adds those rows twice.
- **Cause:** In a file that was as its last run left it, a run could empty any table. From then on the
  gate allowed every write to that file, and relations send no SQL.
- **Fix:** A first run notes if it empties a table whose older rows its SQL has read. The second is
  then stopped at its first statement to such a file. Relations may change only the run's own tables.
  A read through a view or a relation [is not seen](fence-misses-some-changes.md).
- **Cost:** Every task's statements to SQLite and DuckDB pass through Python, which adds about
  12 µs to a `SELECT`. A task that only counts
  a table's rows before it refills it, or that reads and drops a table made with `IF NOT EXISTS`,
  fails with `DataLost` too.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
