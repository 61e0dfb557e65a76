# A script that has ended runs again if its end was never reported

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script's worker was lost between its last statement and the report of its exit. Its own append was made twice.
- **Cause:** The scheduler can't tell that loss from one just before the last statement, and no report can be made at the same instant as that statement.
- **Fix:** None is possible while `--restarts` restarts a script that is lost part-way. Its tasks are taken over. Its own statements must be safe to run twice.
- **Test:** `tests/recall/test_open_restarts.py::test_a_script_that_has_ended_does_not_run_again`
