# A brief reconnection restarts a waiting task and all its children

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A worker's link is reset, and made again at once. A task there that waits for
  tasks of its own is killed. So are those, on healthy workers, and all of them run again.
- **Cause:** `Outcomes.start` stops a task's children before it sees that the first run still has
  its lease. That also marks the run as superseded.
- **Fix:** The children are stopped only once the earlier run can no longer go on.
- **Cost:** A lost parent's children run on until its lease has ended.
- **Test:** `tests/client/test_broken_links.py::test_a_task_outlives_a_reconnection`
