# After a restart, a result is used while its inputs' tasks are rewriting their files

Status: open

- **Found by:** an independent test of a fix
- **Showed as:** A job's inner tasks write files. Its output's worker is frozen for over 4 s, so they
  start again. The worker returns, and the scheduler restarts. A reader finds half of the rows.
- **Cause:** `Claims.settle_copies` counts a second run only if its own result has a copy, and no
  task is active by then. So the output's original is not held up.
- **Fix:** not tried
- **Cost:** none
- **Test:** `tests/found/test_restart_uses_held_up_original.py::test_a_reader_finds_every_row_after_a_restart`
