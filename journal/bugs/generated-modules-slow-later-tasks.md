# Modules that tasks generate slow every later task

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** 900 tasks that each wrote and imported a module took 28 s, against 2 s on the last release. A trivial task then took 43 ms, against 6.
- **Cause:** In `task/uploads/on_disk.py` the mark changes each file's version after it was loaded, so `begin_task` reads all of them again for each task.
- **Fix:** A module whose bytes are found unchanged has its new version noted, so it is read once.
- **Test:** `tests/recall/test_plain_programs.py::test_a_module_that_a_task_wrote_is_not_read_again_for_each_later_task`
