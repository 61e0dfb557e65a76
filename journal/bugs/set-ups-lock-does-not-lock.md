# A lock that set-up made keeps no other task out

Status: open

- **Found by:** an independent test of task processes and side effects
- **Showed as:** Rows were torn and updates lost under a plugin's `threading.Lock`.
- **Cause:** Forks share set-up's files, but each has a copy of the lock.
- **Fix:** A lock that is an attribute of the worker or a plugin now also takes a lock on a file. Still open: one that lies in a module or deeper in an object, and one of a set-up that each process repeats. Libraries keep many such locks for their own memory, and sharing all would make every task take turns.
- **Cost:** Tasks take turns under such a lock, as on Dask.
- **Test:** `tests/cluster/test_endings.py::test_only_one_task_at_a_time_has_a_lock_that_set_up_made`
