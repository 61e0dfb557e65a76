# A plugin's new SQLite database gives `disk I/O error`

Status: fixed

- **Found by:** an independent test
- **Showed as:** A plugin opened a database that did not exist yet, and left its tables to tasks. Their first write raised `sqlite3.OperationalError: disk I/O error`.
- **Cause:** Forks lose the right to write to a file that set-up has left open, unless it has SQLite's header. A new database is empty until its first write.
- **Fix:** If one of those files is empty, the open connections of `sqlite3` are asked for their paths. One that only another thread may use can't be asked.
- **Test:** `tests/cluster/test_set_up_databases.py`
