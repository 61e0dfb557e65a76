# A reader of SQLite could not be run again

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** `DataLost` for a frame read from a database in WAL mode.
- **Cause:** The last reader checkpoints and removes the log, which the fence took for harm.
- **Fix:** Only a write to the log counts as a change. Lock files are exempt too.
- **Cost:** None.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
