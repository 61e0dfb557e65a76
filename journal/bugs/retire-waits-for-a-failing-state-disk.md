# `retire` waits with no message while the state disk fails

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** It waited for over 90 s, where other commands fail with the reason.
- **Cause:** A worker is told to stop only once its draining is on record, and that wait had no limit.
- **Fix:** It fails after 30 s, with the disk's error. A worker that has been drained still stops once that can be written.
- **Cost:** None.
- **Test:** `tests/core/test_retiring.py::test_it_fails_with_the_reason_while_the_state_folder_takes_no_write`
