# The fence stopped tasks that logged, read HDF5 or used a database of their own

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** `DataLost` after one lost worker, for a task that logged with `mode="w"`, rotated a
  log, read from `pd.HDFStore(path)`, or refilled its own SQLite file through SQLAlchemy.
- **Cause:** A log that is shared or stays open has no valid stamp. HDF5 sets a flag in a file that
  is opened for appending. A table counted as the run's own only if that run had created it.
- **Fix:** In a second run, `logging` appends instead of emptying, and may rotate. A write that
  changes only HDF5's flag is allowed. A run may empty and refill tables in its own file.
- **Cost:** Such a log has the lines of both runs.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fence.py`
