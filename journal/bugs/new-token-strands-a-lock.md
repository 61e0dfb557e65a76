# A new token stranded the old one's locks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A user's token was reissued while she held a lock. She released it and closed her
  client, but waiters got `HolderSilent`.
- **Cause:** A client that had been turned away sent nothing more, and the scheduler rightly kept
  the lease.
- **Fix:** Such a client greets the scheduler again at each release and as it closes. The scheduler
  still turns it away, but ends the leases that it no longer lists.
- **Cost:** none
- **Test:** `tests/cli/test_revoking.py::test_her_lock_is_held_until_she_lets_go_and_then_passes_on`
