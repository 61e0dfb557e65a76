# A restarted scheduler started a task again while its worker still had a long lease

Status: fixed

- **Found by:** a check of the promises under load
- **Showed as:** A worker was frozen as its scheduler was killed, soon after an earlier outage. Its two tasks
  ran elsewhere, and their first runs went on to their ends at the thaw.
- **Cause:** A worker whose lease has lapsed asks for longer ones, of up to 20 s, for two minutes. The next
  scheduler waited only for the usual lease. That was a stated limit for slow links, but outages lead to it too.
  The run's leases were not recorded, so this cause is inferred. The state machine shows the same double run.
- **Fix:** The juries' row says that there may be a long lease before one is granted, and the next scheduler
  waits that out for a worker that is not back. Until the row is on disk, the usual lease is granted.
- **Cost:** After a restart within 23 s of a long lease, a missing worker's tasks wait 23 s instead of 4.
- **Test:** `tests/core/test_truces.py::test_a_restart_honours_a_lease_that_was_longer_than_usual`
