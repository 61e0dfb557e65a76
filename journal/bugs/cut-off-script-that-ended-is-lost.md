# A script that ends while its worker is cut off counts as lost

Status: stated limit

- **Found by:** cutting a worker off for 9 s, during which its script exited with 0
- **Showed as:** `wait` exits with 125 and names the worker. With `--restarts`, the script runs again,
  although the manual said that it never did after an exit.
- **Cause:** To the scheduler, that is the same as a machine that died half way through.
- **Fix:** None can tell the two apart. Waiting for the worker's return would only move the boundary,
  and delay every restart. The manual now says so.
- **Cost:** Without `--restarts`, nothing runs twice, but a script that succeeded may be reported as
  lost.
- **Test:** `tests/cli/test_submit.py::test_a_lost_script_fails_by_name_and_runs_again_only_if_asked`
