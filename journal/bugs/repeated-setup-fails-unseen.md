# Tasks run with a plugin that is half set up

Status: fixed

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** A plugin creates an SQLite table and keeps the database open. It registers without an error, but tasks see its defaults and answer wrongly. It worked in 0.3.
- **Cause:** `Plugins._apply` in task/plugins/lifecycle.py now repeats a set-up that leaves a file open to read and write. The repeat raises, as the table exists, and `failure` ignores errors of those in `_repeated`.
- **Fix:** An open file no longer makes set-up repeat, since even a repeat that succeeds may empty the file or add its rows twice. If a repeat for a thread or a connection fails, the process goes back to the parent's plugin and worker attributes.
- **Cost:** Task processes inherit an open SQLite database, as in 0.3.
- **Test:** `tests/cluster/test_repeated_set_up.py`
