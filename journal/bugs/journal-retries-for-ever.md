# The journal retried errors that can't pass, and a copy by `VACUUM INTO` lost its log mode

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Writes queued behind a damaged database for ever.
- **Cause:** Every exception was taken for a full disk, and the mode was set only in a new journal.
- **Fix:** Any error but of room, memory, locks or the disk ends the scheduler, with its reason. The
  mode is set at each start. The log still grows during a standby's snapshot, but that is given up
  at 1 GiB of later writes.
- **Cost:** none
- **Test:**
  `tests/runtime/test_journal.py::test_a_write_that_can_never_succeed_is_reported_and_not_retried`,
  `tests/runtime/test_journal.py::test_a_copy_made_by_sqlite_gets_its_log_back`
