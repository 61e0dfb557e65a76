# A read of a damaged scattered value gets no error while there is no worker

Status: fixed

- **Found by:** an independent test of the fixes to scattered values
- **Showed as:** The only worker is killed, and the value's file in the state folder is damaged.
  `result` was still waiting after 130 s, where 0.4 gave `DataLost` at once.
- **Cause:** `Failures.fail_damaged` waits for the absent holder, though its process has ended.
  `Absences` counts only time in which some worker is heard, and the client asks again without end.
- **Fix:** While there is no worker, the wait goes by the clock, since the reader shows that the
  scheduler can be reached. It lasts `worker_timeout` for a holder whose process has ended, and
  `holder_timeout` for any other.
- **Cost:** None. A holder that returns later still clears the failure.
- **Test:**
  `tests/core/test_folders_copies.py::test_a_damaged_literal_fails_once_the_only_worker_has_ended`
