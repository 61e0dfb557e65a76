# A restore with no worker left brings back revoked tokens and replaced values

Status: fixed

- **Found by:** reasoning about the fixes to restores, and then an independent test of them
- **Showed as:** A token that was revoked after the backup is accepted again, with no notice. By
  the same cause, replaced datasets, variables and uploads have their earlier values.
- **Cause:** Only running workers remember which names have changed. The file `restored` says that
  the folder is old, but not what it lacks.
- **Fix:** A known restore suspends the backup's tokens, with an error that says why. They work
  again when a worker from before the restore is back, which withdraws the changed ones first, or
  when an operator runs `slackwater user trust`. Stamps in spill folders or the store would not do:
  a cluster may have no store, its workers may be new machines, and a token is wanted before any
  worker has joined.
- **Values:** They stay as the backup has them. With the folder and every worker gone, a backup after
  which a name changed is the same bytes as one after which none did, so no system could tell them
  apart. One machine's restore gives the same values, and the release's manual gives this very way
  "to get the backup's values on purpose".
- **Cost:** After a restore with no worker left, users wait for one command from an operator. One
  more field in state folder 6, `StoredFolder.suspended`.
- **Test:** `tests/core/test_restored.py::test_a_revocation_outlasts_a_restore_with_no_worker_left`
