# The fence stops some harmless second runs

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** `DataLost` after one lost worker, for a task that rewrites a status file or a
  download that other tasks rewrite too, replaces its own symbolic link, or sends
  `DROP TABLE IF EXISTS` before it makes a temporary table. `repeatable` avoids it.
- **Cause:** Links got no stamps. Statements were judged by their text alone, and files by their
  writer alone.
- **Fix:** Links are stamped. SQLite, PostgreSQL and MySQL are asked whether a table exists. A file
  may be renamed over one with the same bytes.
- **Still an error:** Emptying a file that another task has written since. One machine ends with the
  later task's status, so that is no harmless change. It takes the same calls as writing a header
  over a finished export, and the new bytes are not known until the old ones are gone.
- **Cost:** Making a link now counts as a side effect. The question was not tested on MySQL.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_replay.py`
