# A script that has ended runs again if its end was never reported

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script's worker was lost between its last statement and the report of its exit. Its own append was made twice.
- **Cause:** The scheduler can't tell that loss from one just before the last statement, and no report can be made at the same instant as that statement.
- **Fix:** None is possible while `--restarts` restarts a script that is lost part-way. Three ways
  were weighed. A report before its exit handlers would pass a script as finished whose buffered
  rows are then lost. Refusing a restart after such a report only narrows the gap, and a worker that
  is cut off sends none. Refusing every script that has appended to a file would fail all that keep
  a log with `print`. Its tasks are taken over. Its own statements must be safe to run twice.
- **Tried:** Recording each of the script's own appends before it is made, and refusing a restart after
  one. This bug's test then passed, and two others of 42 failed, in which a script appends and then submits.
  Up to the loss, those do just what a script does whose append is its last statement. Undone.
- **Test:** `tests/recall/test_open_restarts.py::test_a_script_that_has_ended_does_not_run_again`
