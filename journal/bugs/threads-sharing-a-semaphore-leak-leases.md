# Threads that share one `Semaphore` object can leave a lease held

Status: fixed

- **Found by:** an independent test of the fixes to clients
- **Showed as:** Four threads ran `with semaphore:` in a loop, with `sys.setswitchinterval(1e-6)`. Up to one release in 130 raised "released too often", and its lease stayed held. At the default interval it did not show in 37,000 rounds.
- **Cause:** `_acquire` (`client/coordination.py`) listed a lease in `_leases` before it entered it in `_held`. Another thread's `release` in between took it for one that ended with its task, and dropped it. `release` could also look at one lease and drop the next.
- **Fix:** A lease enters `_held` first, and `release` takes a lease off the list before it looks at it.
- **Cost:** none
- **Test:** `tests/client/test_lock_leases.py::test_no_lease_is_left`
