# `release` leaves a lock held, if an earlier task ended while holding it through the same object

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A task raised between `acquire` and `release` of a `Lock` that its process keeps, such as a module's global. In the next task `release` returned and the lock was still held, until that task ended. Taking it a second time in the task would wait for ever.
- **Cause:** `_abandon` (`client/coordination.py`) ends the lease but leaves it in the object's `_leases`, so `release` takes that one off in place of the live one. The live one is then abandoned in its turn, so the process never recovers.
- **Fix:** `release` passes over leases that have ended with their tasks.
- **Cost:** none
- **Test:** `tests/client/test_lock_leases.py::test_a_release_frees_the_lock`
