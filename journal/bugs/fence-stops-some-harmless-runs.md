# The fence stops some harmless second runs

Status: open

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** `DataLost` after one lost worker, for a task that rewrites a status file or a
  download that other tasks rewrite too, replaces its own symbolic link, or sends
  `DROP TABLE IF EXISTS` before it makes a temporary table. `repeatable` avoids it.
- **Cause:** A shared status file looks like another task's output. Links get no stamps. Statements
  are judged by their text, without asking whether the table exists.
- **Tried:** Nothing yet. Links could be stamped, and the database asked for the table.
- **Test:** `tests/task/test_fence.py::test_it_may_repeat_a_change_that_does_no_harm`
