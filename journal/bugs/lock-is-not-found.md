# A set-up's lock on the worker keeps no other task out under a few names

Status: open

- **Found by:** an independent test of [locks in tuples](set-ups-lock-does-not-lock.md)
- **Showed as:** Two tasks both took the lock at `get_worker().step`.
- **Cause:** `belongings._attributes` takes each name that the methods of `Worker` mention for the library's own, and does not search it. Among those are `step`, `task` and `path`.
- **Test:** `tests/cluster/test_read_only_locks.py::test_a_lock_under_a_name_that_the_worker_mentions_keeps_other_tasks_out`
