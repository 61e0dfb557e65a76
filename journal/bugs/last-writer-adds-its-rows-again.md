# The last writer of an SQLite file added its rows again

Status: fixed

- **Found by:** an independent test of the fixes to the fence
- **Showed as:** After a lost worker, `to_sql(..., if_exists="append")` with a URL doubled its rows,
  with no error.
- **Cause:** Any statement was allowed if the file was as the task's last run had left it.
- **Fix:** A table in such a file is the run's own only once it has dropped or emptied the table,
  or if it found the file empty.
- **Cost:** A harmless upsert, or a refill after `DELETE ... WHERE`, needs `repeatable`.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
