# A looser fence lost rows

Status: fixed

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** With no error, a second run:
  - replaced its export with an empty one, since its first run had drained that table of SQLite;
  - added its rows again to a file of its own that was attached to another's; and
  - took a second line from a list that it opened with `r+`, truncated and wrote back.

  And a teardown silently overwrote the rows of one that had left its file open and unflushed.
- **Cause:** A statement that matched no row was allowed, though it may have matched some in the
  first run. Any truncated file was the run's own. Any empty file was free of its claim.
- **Fix:** Such statements are stopped again. Truncating counts only if the file is open just to
  write. A file stays claimed if its teardown leaves it open.
- **Cost:** Harmless statements and truncations of those kinds
  [fail with `DataLost`](fence-stops-repeatable-updates.md).
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_replay.py` and `tests/task/test_fenced_databases.py`
