# An old state folder gave out a lock that was held

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The holder had reconnected, and a second client acquired it.
- **Cause:** The folder lacked the lease, and the holder's greeting gave only its number.
- **Fix:** The greeting describes each lease, with a stamp, and a folder that lacks that stamp takes
  the lease back. Acquiring waits for a worker's word after a restart, and for `recovery_wait` if
  that shows leases to be missing. A holder that stays away for longer can't be known of.
- **Cost:** Each lease also writes the row of stamps, in the same commit.
- **Test:**
  `tests/core/test_coordination.py::test_a_holder_puts_its_lease_back_only_into_a_folder_that_lacks_it`,
  `tests/cluster/test_wrong_starts.py::test_an_empty_folder_closes_no_users_client_and_frees_no_lock`
