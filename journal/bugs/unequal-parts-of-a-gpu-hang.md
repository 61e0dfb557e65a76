# A task with 0.75 of a GPU waits for ever for its child with 0.25

Status: fixed, and never released

- **Found by:** an independent test of recent fixes
- **Showed as:** The child never started.
- **Cause:** The fix for gangs counted every task's 0.75 as a whole device.
- **Fix:** Only a rank's part is rounded up.
- **Test:** `tests/core/test_wide_and_redone_work.py::test_unequal_parts_of_one_gpu_run_together`
