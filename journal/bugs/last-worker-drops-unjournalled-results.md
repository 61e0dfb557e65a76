# With a store, the last worker drops small results that the journal lacks

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** 20 tasks finish while the state disk is full. After a clean stop and start of
  everything, all run again, silently.
- **Cause:** `Storing.take` dropped a kept result without waiting for its write.
- **Fix:** `LastCopies` waits for the write, and then has the row read back. Otherwise the worker
  spills its copy.
- **Cost:** With a full state disk, the last workers take 10 s longer to stop.
- **Test:**
  `tests/core/test_folders_copies.py::test_the_last_worker_stops_with_a_small_result_that_the_journal_lacks`
