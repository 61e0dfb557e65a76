# A second run repeats `rmdir`

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task removed the first of two empty folders, and its worker was lost. It ran again, and removed the other.
- **Cause:** The removal of an older folder marked a task through `unlinkat`, but not through `rmdir`.
- **Fix:** It counts there too, if it succeeds.
- **Test:** `tests/task/test_effects.py::test_one_that_removes_an_older_folder_is_marked`
