# A task that holds a file lock starts again if its scheduler is silent for 13.5 s

Status: fixed

- **Found by:** a reading of the fix that frees a cut-off task's locks
- **Showed as:** A task takes an exclusive `flock` and appends a row. Its scheduler is frozen for 18 s. The task is killed and run again, so the row is there twice. In 0.3 it ran once.
- **Cause:** A worker can't tell a stalled scheduler from one that it is cut off from. In the second case the task's next run needs the lock, so the worker ends the first.
- **Fix:** Workers [renew their leases among themselves](../truces.md) while no scheduler answers, so
  nothing is held, and locks need no rule of their own.
- **Cost:** That of truces.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_task_with_a_file_lock_outlasts_a_frozen_scheduler`
