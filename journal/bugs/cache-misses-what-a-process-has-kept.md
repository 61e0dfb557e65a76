# The cache misses what a process has kept from an earlier task

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** A module remembers a file, a listing or another module. A later cached task uses that without a look, is kept, and hits after the change, even on a new worker. With over 16 remembered files, a stale answer is kept under the new version's name.
- **Cause:** In `task/coverage/check.py`, a covered read or import leaves no doubt for a task whose cover lacks it, and reads beyond `FIRST_READS` are dropped. For a task with no cover, `watch.py` asks only for the files and objects that it opened.
- **Fix:** A task counts as having looked at all that its process has, and gets a new process if its cover lacks any of that: see [the decision](../a-process-remembers.md).
- **Test:** `tests/recall/test_old_answers.py::test_a_file_that_an_earlier_cached_task_loaded_counts`, `tests/recall/test_old_answers.py::test_a_listing_that_a_plain_task_left_counts`, `tests/recall/test_old_answers.py::test_the_twentieth_file_that_a_module_remembers_counts`
