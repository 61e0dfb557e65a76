# An old state folder gives out the lock of a holder that stays away

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The scheduler starts from a copy that lacks the lease, and the holder does not
  reconnect within `recovery_wait`.
- **Cause:** Workers remember that leases were given since the copy, but not which.
- **Fix:** A holder that reconnects in time puts its lease back. Having workers remember each lease
  that is held was not tried.
- **Cost:** none
- **Test:**
  `tests/core/test_coordination.py::test_an_old_folder_keeps_the_lock_of_a_holder_that_stays_away`
