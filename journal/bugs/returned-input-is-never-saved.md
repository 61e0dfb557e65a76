# A marked result is never saved if a link breaks after its last use

Status: fixed

- **Found by:** an independent test of the core's fixes
- **Showed as:** On three workers, 4,000 tasks appended a row and returned 50 KB. The client held only the results made from those. Just after these had finished, one worker's link was reset for 0.3 s. That worker was killed 20 s later, and 625 to 696 rows were added again with no error. Without the reset, none were. The last release added 155. Without the fix for [needless second runs](finished-job-runs-again-for-its-saves.md), it is 206 to 251. A freeze of 6 s in place of the reset added 927. With a restart of the scheduler in its place, 18 to 75 were added, and the job failed with `KilledWorker`. That variant is [another bug](restart-gives-up-pending-saves.md).
- **Cause:** `Saving` lets go of a result whose last copy is lost. If nothing else needs it, its task is idle, so `Claims._judge` discards the copy that the worker brings back, though the save is still owed. The task stays in the others' lineage, and runs again when one of those is lost.
- **Fix:** A returning worker's copy of a result that is owed a save is accepted, and held until it is saved.
- **Cost:** None.
- **Test:** `tests/core/test_owed_saves.py::test_one_that_only_a_lineage_needs_is_saved`
