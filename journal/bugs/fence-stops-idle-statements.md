# The fence stops some refills, and misses a frame added to DuckDB

Status: fixed

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** `DataLost` after one lost worker, for a task that emptied a file after opening it. A
  refill that reset `sqlite_sequence` was stopped with its table empty. The release ran both. DuckDB's
  `append` silently added its rows again, as on the release.
- **Cause:** `sqlite_sequence` counted as another's table. A first run noted only what `open` emptied.
  `append` sends no SQL.
- **Fix:** A refill may reset its numbering. `ftruncate` to nothing makes a file the run's own, if it
  is open only to write. `append` is read as an insert. Statements that match no row are
  [still stopped](fence-stops-repeatable-updates.md).
- **Cost:** none
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
