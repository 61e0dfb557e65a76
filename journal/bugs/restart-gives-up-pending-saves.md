# After a restart, results that were about to be saved are given up

Status: open

- **Found by:** an independent test of the core's fixes
- **Showed as:** 4,000 tasks appended a row and returned 50 KB, and the scheduler was killed as they ended. A worker that was killed 12 to 20 s later failed the job with `KilledWorker`, "could not save it", in 5 of 5 runs. In two of those, before [the fix for returned inputs](returned-input-is-never-saved.md), 18 and 75 rows were also repeated with no error. That was not traced.
- **Cause:** Probably `Keeping._mark`, which asks the quota for room that the result was charged before the restart. The test shows that, but the real runs were not traced to it.
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/core/test_owed_saves.py::test_one_that_only_a_lineage_needs_is_saved_after_a_restart`
