# The last writer of a shared file owns all of it

Status: fixed

- **Found by:** an independent test of the fixes to the fence
- **Showed as:** After a lost worker, a second run silently cleared later rows from an SQLite file
  in which its `repeatable` input rebuilds another table. A task that was the last to insert rows
  through `sqlite3` also inserts them again.
- **Cause:** A run stamped each file that it wrote to, even in part. A `repeatable` input that ran
  again took fresh stamps, which covered others' later work, and lent them to its takers.
- **Fix:** A run owns, and lends, only a file that it created, emptied or found empty. A second run's
  statements to SQLite and DuckDB are read in their own drivers.
- **Cost:** One `statx` for each file that is opened for writing. A task that changes an older file
  in place, as with `to_hdf`, needs `repeatable`, and so does an upsert through those drivers.
- **Options that lost:** Forbidding every change in place would fail `to_hdf` on a task's own file.
  The rules for databases' logs and HDF5's flag stay, since they are for readers, which own nothing.
  They stay in C since programs need them too.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_replay.py` and `tests/task/test_fenced_databases.py`
