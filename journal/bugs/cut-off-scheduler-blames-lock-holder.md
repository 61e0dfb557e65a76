# A scheduler that was cut off calls a healthy lock holder silent

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** The scheduler hears nobody for over 30 s. A client that waits for a lock reconnects
  a moment before its holder, and gets `HolderSilent` at once.
- **Cause:** `Coordination.cycle` counts holders' silence even while the scheduler hears from no
  one, which `Clients.cycle` does not.
- **Fix:** Holders' silence is counted by the same rule as clients' absence: only while the
  scheduler hears from someone.
- **Cost:** none
- **Test:** `tests/client/test_lock_leases.py::test_a_scheduler_that_was_cut_off_gives_a_holder_time_to_return`
