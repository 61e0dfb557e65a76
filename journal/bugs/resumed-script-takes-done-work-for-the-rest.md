# A resumed script takes finished tasks for the work that is left

Status: open

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** A script submitted one task for each file in an inbox, and each took the next file. It was lost after two of four. The next run counted two, took the finished tasks over, and exited with 0.
- **Cause:** What a script reads of its tasks' changes is not judged, and equal calls are matched by their count.
- **Fix:** None yet. Give each task its file as an argument.
- **Test:** `tests/recall/test_mixed_runs.py::test_a_task_for_each_file_that_is_left`
