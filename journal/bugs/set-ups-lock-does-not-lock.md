# A lock that set-up made keeps no other task out

Status: stated limit

- **Found by:** an independent test of task processes and side effects
- **Showed as:** Rows were torn and updates lost under a plugin's `threading.Lock`.
- **Cause:** Forks share set-up's files, but each has a copy of the lock.
- **Fix:** A lock in the user's own modules, classes or objects now also takes a byte of a file, even if each process repeats the set-up. A tuple that has one is replaced wherever it is found, and so are a function's defaults. Not shared: one in another installed package, or under a `Condition`. Libraries keep many locks for their own memory, and sharing all would make every task take turns.
- **Cost:** Tasks take turns under such a lock, as on Dask.
- **Tried:** Sharing installed packages' global locks was undone. A task that held one hung as it waited for its child, if a fork hook took that lock too, and a thread that a lock guards was started in only one process.
- **Independent review:** Confirmed for a library's lock. One that guards the library's memory must be each process's own, one that guards a file must be shared, and they are the same object. A `Condition` waits for a change of memory, which no other process can make. Neither can be refused, since most imports make some. [The manual](../../docs/reference/what-a-task-may-rely-on.md#locks) states it.
- **Test:** `tests/cluster/test_endings.py::test_only_one_task_at_a_time_has_a_lock_that_set_up_made`, `test_a_lock_in_a_tuple_keeps_other_tasks_out`, `test_each_process_has_its_own_copy_of_a_librarys_lock`
