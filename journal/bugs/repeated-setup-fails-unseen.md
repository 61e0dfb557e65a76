# Tasks run with a plugin that is half set up

Status: open

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** A plugin creates an SQLite table and keeps the database open. It registers without an error, but tasks see its defaults and answer wrongly. It worked in 0.3.
- **Cause:** `Plugins._apply` in task/plugins.py now repeats a set-up that leaves a file open to read and write. The repeat raises, as the table exists, and `failure` ignores errors of those in `_repeated`.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_repeated_setup_fails_unseen.py`
