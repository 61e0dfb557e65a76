# A second run replaces an SQLite row with other values

Status: fixed

- **Found by:** an independent test of the fixes to the fence
- **Showed as:** A task with a large result sums the files in a folder, saves the total with
  `INSERT OR REPLACE`, and removes the files. After a lost worker it succeeds again, and the saved
  total goes from 6 to 0 with no error. At 005aea11 it failed with `DataLost`, and the row was kept.
- **Cause:** Since 8a0470e3 `task/effects/databases` lets a second run's upsert through if the table's count
  of rows stays the same. It does not compare the values.
- **Fix:** That is undone, so an upsert stops a second run.
- **Cost:** [Harmless ones fail too](fence-stops-repeatable-updates.md).
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
