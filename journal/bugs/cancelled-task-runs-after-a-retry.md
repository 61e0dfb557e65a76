# A task that was cancelled after it had failed runs when its input is retried

Status: fixed

- **Found by:** an independent test of the scheduler
- **Showed as:** `cancel` did nothing, and the task had its effect.
- **Cause:** `Failures.condemn` passes over failed tasks.
- **Fix:** The cancellation replaces the failure, in the journal and in the future.
- **Cost:** The future no longer gives the earlier error.
- **Test:**
  `tests/core/test_retries.py::test_a_task_that_was_cancelled_after_it_failed_is_not_revived`
