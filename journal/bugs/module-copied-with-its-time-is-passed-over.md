# A module that a task copies in with its time is passed over for the old one

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** A task installed a module with `shutil.copy2`, and the next task imported the version of the job before, with no error. The last release ran the new one.
- **Cause:** `_mark` in `task/uploads/on_disk.py` leaves a kept time alone, so the change counts as an edit and the worker's copy is served.
- **Fix:** Such a file is marked if it is on the import path, or the worker has imported it.
- **Test:** `tests/recall/test_replaced_files.py::test_a_task_imports_the_module_that_the_task_before_it_copied_in`
