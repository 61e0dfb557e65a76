# A restarted script that skips a half-finished stage exited with 0

Status: fixed

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script ran its tasks only if their output was missing, and was lost half way. The next run found the output, submitted nothing, and succeeded.
- **Cause:** A run was compared with the earlier one only when it submitted something.
- **Fix:** A run that ends before it has come to all the earlier tasks with side effects has not resumed. One that has started over must have cleared all that they left.
- **Test:** `test_a_run_that_skips_a_half_finished_stage_is_no_success` and the next, in `tests/recall/test_whole_runs.py`
