# A reader's `retry` starts another user's `once` task again

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published task that had raised repeated its effect, as its owner.
- **Cause:** A retry checked only that the client held the key.
- **Fix:** `may_retry` leaves another user's task failed, unless an operator asks or it has finished
  before without side effects.
- **Cost:** Readers can't retry a failed dataset. They get its error again.
- **Test:** `tests/core/test_retries.py::test_a_reader_does_not_start_another_users_task_again`
