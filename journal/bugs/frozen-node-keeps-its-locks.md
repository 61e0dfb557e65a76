# A run on a frozen node keeps its locks, so the second run fails

Status: stated limit

- **Found by:** the fix of [a related bug](held-run-keeps-its-locks.md)
- **Showed as:** Every process of a node is frozen for over 4 s, while a task there has a file lock
  or a transaction. The second run does not wait for the lock, and fails with its own error.
- **Cause:** The guard ends such a run, but it is frozen too.
- **Fix:** Nothing outside the node can free the lock. Waiting for that worker instead would hide
  every real error of a task whose first machine has died. `distributed` raises the same
  `BlockingIOError` when its worker is frozen and no nanny can kill it. The thaw kills the run, and
  `retry` then works. A node that is only cut off kills the run in time.
- **Cost:** none
- **Test:** `tests/cluster/test_held_tasks.py::test_a_frozen_nodes_lock_fails_the_second_run_and_is_freed_by_the_thaw`
