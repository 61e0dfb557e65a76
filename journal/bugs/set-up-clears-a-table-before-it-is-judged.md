# A restarted script's set-up clears its tasks' table before the script is refused

Status: open

- **Found by:** reading the fix for files
- **Showed as:** A call of `run` started a program, which emptied a file that a `once` task had
  filled. The next run emptied it again before it was judged. A server's table and an object are no
  better kept.
- **Cause:** [Set-up is held back only from emptying, replacing or removing a
  file](plugin-clears-before-it-is-judged.md), and only in its own process. Its statements, requests
  and programs are judged afterwards.
- **Fix:** None yet. Refusing all of those would fail every plugin that creates a table if it is
  missing, or installs a package. Clear in the script itself.
- **Test:**
  `tests/recall/test_open_restarts.py::test_set_up_that_clears_through_a_program_is_refused_in_time`
