# After a restart, results that were about to be saved are given up

Status: fixed

- **Found by:** an independent test of the core's fixes
- **Showed as:** 4,000 tasks appended a row and returned 50 KB, and the scheduler was killed as they ended. A worker that was killed 12 to 20 s later failed the job with `KilledWorker`, "could not save it", in 5 of 5 runs. Some runs also repeated rows with no error, which is [another bug](saved-result-is-freed-before-its-record.md).
- **Cause:** `Keeping._mark` asked the quota again for the room that each result had been charged before the restart. A result whose worker came back after the recovery was not saved at all.
- **Fix:** The scheduler notes what each save was charged, and asks only for the difference. A charged result that no worker has shown is owed its save, as after a broken link.
- **Cost:** None.
- **Test:** `tests/core/test_owed_saves.py::test_one_that_only_a_lineage_needs_is_saved_after_a_restart` and `::test_one_whose_worker_misses_a_restart_is_saved`
