# A restarted script's set-up clears its tasks' table before the script is refused

Status: fixed

- **Found by:** reading the fix for files
- **Showed as:** A call of `run` started a program, which emptied a file that a `once` task had
  filled. The next run emptied it again before it was judged. A server's table and an object are no
  better kept.
- **Cause:** [Set-up is held back only from emptying, replacing or removing a
  file](plugin-clears-before-it-is-judged.md), and only in its own process. Its statements, requests
  and programs are judged afterwards.
- **Fix:** Set-up in a run that resumes is kept from whatever the script's tasks have changed: files, objects,
  tables and services. Its programs announce their changes to it, as a script's do to the driver, and one
  that is refused is killed. It may still create a table that is missing, and add to a file.
- **Not covered:** A static program, and a write into the middle of a file by set-up's own process other
  than through `sqlite3`. Those are judged afterwards, so the script still does not exit with 0.
- **Test:** `test_set_up_that_would_clear_is_refused_in_time` in `tests/recall/test_unseen_changes.py`, and
  `tests/recall/test_whole_runs.py::test_set_up_may_make_its_tasks_table_but_not_empty_it`
