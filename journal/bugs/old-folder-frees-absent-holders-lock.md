# An old state folder gives out the lock of a holder that stays away

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The scheduler starts from a copy that lacks the lease, and the holder does not
  reconnect within `recovery_wait`.
- **Cause:** Workers remember that leases were given since the copy, but not which.
- **Fix:** Up to three workers on each of four machines hear of every lease that begins or ends,
  once that is on disk, and put them back into a folder that lacks them. A worker that heard more,
  or the holder itself, overrules one that was lost earlier. Such a lease is then like any other:
  waiters get `HolderSilent`, and `reset()` ends it. Telling all workers would cost 2,000 messages
  for each lease.
- **Cost:** Up to 12 small messages when a lease begins or ends. A lease is still unknown to an old
  folder if its holder and all those workers stay away.
- **Test:**
  `tests/core/test_coordination.py::test_an_old_folder_keeps_the_lock_of_a_holder_that_stays_away`
