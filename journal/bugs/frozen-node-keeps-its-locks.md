# A run on a frozen node keeps its locks, so the second run fails

Status: open

- **Found by:** the fix of [a related bug](held-run-keeps-its-locks.md)
- **Showed as:** Every process of a node is frozen for over 17 s, while a task there has a file lock
  or a transaction. The second run does not wait for the lock, and fails with its own error.
- **Cause:** The guard ends such a run, but it is frozen too. From reading the code, the same holds
  behind a firewall that resets the link and refuses new ones, which looks like a stopped scheduler.
  A cut-off run's transaction on a database server stays open too: ending every run that has a
  connection [restarted healthy tasks](frozen-scheduler-restarts-tasks.md).
- **Fix:** Nothing outside the node can free the lock. Waiting for that worker instead would hide
  every real error of a task whose first machine has died, until an operator gives that up.
- **Cost:** none
- **Test:** `tests/cluster/test_held_tasks.py::test_a_second_run_is_not_failed_by_the_lock_of_a_frozen_one`
