# A saved result is freed before the journal has its save

Status: fixed

- **Found by:** an independent test of the core's fixes, and traced with [the restart's other bug](restart-gives-up-pending-saves.md)
- **Showed as:** 4,000 tasks appended a row and returned 50 KB, and the scheduler was killed while it saved those. When a worker was killed 12 s later, 19 to 75 rows were added again with no error, in 4 of 8 runs.
- **Cause:** The worker was told to free its copy as soon as the file was written, up to 0.1 s before `Fact.SAVED` was on disk. A restart in between deleted the file as an orphan, so the result was nowhere.
- **Fix:** Its copies linger until that write is on disk, as those of a released result do.
- **Cost:** A saved result stays on its worker about 0.1 s longer.
- **Test:** `tests/core/test_owed_saves.py::test_its_copy_stays_until_the_journal_has_its_save`
