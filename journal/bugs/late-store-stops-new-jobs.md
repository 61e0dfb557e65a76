# A store that first answers long after a restore stops new jobs

Status: fixed

- **Found by:** an independent test of the fixes to restores
- **Showed as:** The store was away from a restore until a later plain restart. Jobs that were
  submitted between the two then did not go on if they had been fired and forgotten, or failed with
  `DataLost` where they replaced a file. The last release ran both.
- **Cause:** `Storing._has_later_stamp` puts all inherited tasks in doubt unless
  `StoredStore.is_behind` is set, and only the store's own answer sets that. It does not ask whether
  an earlier scheduler dealt with the restore, as is done for a
  [late worker](late-witness-stops-new-jobs.md).
- **Fix:** A restore that is acted on before the store has answered sets `is_behind` too. An answer
  that shows no later stamp clears it.
- **Cost:** None.
- **Test:** `tests/core/test_restored.py::test_a_store_that_shows_a_known_restore_late_casts_no_doubt_on_later_work`
