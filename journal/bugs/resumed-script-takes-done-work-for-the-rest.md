# A resumed script takes finished tasks for the work that is left

Status: fixed

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** A script submitted one task for each file in an inbox, and each took the next file. It was lost after two of four. The next run counted two, took the finished tasks over, and exited with 0.
- **Cause:** What a script reads of its tasks' changes is not judged, and equal calls are matched by their count.
- **Fix:** A run that lists a folder from which its tasks have taken files does not resume. A count that comes from a table or a bucket is [still taken over](resumed-script-counts-what-is-left.md).
- **Test:** `tests/recall/test_mixed_runs.py::test_a_task_for_each_file_that_is_left`
