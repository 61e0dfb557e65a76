# After a `retry` during a restart, `result` raises the old error

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** `retry` returns while the scheduler waits for its workers, and the future is still failed.
- **Cause:** The retry was acknowledged at once, but the news of it waited for the end of recovery.
- **Fix:** That news is sent during recovery too.
- **Cost:** none
- **Test:** `tests/client/test_retry_in_a_restart.py::test_while_the_scheduler_waits_for_its_workers`
