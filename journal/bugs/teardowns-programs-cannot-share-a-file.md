# Teardowns' programs can't each rewrite a file that holds no rows

Status: stated limit

- **Found by:** an independent test of the fixes to the fence and to teardowns
- **Showed as:** `TeardownError`, where the release succeeded, if each task process saves its rows under
  its own name by a program that also rewrites a shared file, as `git commit` and `2> errors.log` do.
  The later program may end before it has saved its rows.
- **Cause:** A teardown with rows claims every file that its programs fill. A log can't be told from
  rows.
- **Tried:** Freeing a file that a teardown leaves empty [lost rows](teardown-frees-a-running-programs-file.md). So did setting the earlier file aside, and dropping it if it was empty or equal: a shared staging file saved each row three times, and equal partial totals became one.
- **Independent review:** Confirmed. Only the user knows that a file is a log. The error is loud, and a log under `worker.name` works. [The rules](../set-up-scopes.md#teardown) state it.
- **Test:** `tests/cluster/test_teardown_servers.py::test_a_programs_log_needs_a_name_of_its_own`
