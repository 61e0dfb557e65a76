# A second run repeats a move of rows within an SQLite or DuckDB file

Status: open

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** A task with a large result rebuilds one table from another, and empties that other.
  After a lost worker it succeeds, and both tables are empty. The release does the same. One that
  replaces a table in DuckDB, and adds to another by a relation's `insert_into`, adds those rows twice.
- **Cause:** In a file that is as its last run left it, a run may empty any table, and nothing checks
  that it is refilled alike. From then on the gate allows every write to that file, and relations send
  no SQL that could be read.
- **Next:** Compare tables before each commit, as for [updates](fence-stops-repeatable-updates.md).
- **Test:** the expected failures with this name in `tests/task/test_fenced_databases.py`
