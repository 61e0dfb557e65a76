# The history can call a job finished though its client was told of an error

Status: open

- **Found by:** the simulator, `--teams --seed 12`, with each script's adoption put off by a second. Release 0.5 does the same.
- **Showed as:** A client was told that a task had failed, and its job's record said `finished`.
- **Cause:** Not traced.
- **Fix:** None yet.
- **Test:** `tests/sim/test_teams.py::test_a_job_that_was_told_of_an_error_has_failed_in_the_history`
