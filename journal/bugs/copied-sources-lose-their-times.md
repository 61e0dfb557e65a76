# A `.py` file that a task copies loses its time

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** `shutil.copy2` in a task gave the copy another time than its source, so a sync that compares times copied every file each time. The last release does not.
- **Cause:** `_mark` in `task/uploads/on_disk.py` marks the time of every `.py` file that a task has changed, even one whose time the task has set.
- **Fix:** A file whose time the task has kept is marked only if it is on the import path, or the worker has imported it.
- **Test:** `tests/recall/test_plain_programs.py::test_a_source_file_that_a_task_copies_keeps_its_time`
