# A lock that set-up made keeps no other task out

Status: open

- **Found by:** an independent test of task processes and side effects
- **Showed as:** Rows were torn and updates lost under a plugin's `threading.Lock`.
- **Cause:** Forks share set-up's files, but each has a copy of the lock.
- **Fix:** A lock in the user's own modules, classes or objects now also takes a byte of a file, even if each process repeats the set-up. Still open: one in another installed package, in a tuple, or under a `Condition`. Libraries keep many locks for their own memory, and sharing all would make every task take turns.
- **Cost:** Tasks take turns under such a lock, as on Dask.
- **Tried:** Sharing installed packages' global locks was undone. A task that held one hung as it waited for its child, if a fork hook took that lock too, and a thread that a lock guards was started in only one process. Tuples had to be changed in place, through `ctypes`.
- **Test:** `tests/cluster/test_endings.py::test_only_one_task_at_a_time_has_a_lock_that_set_up_made`
