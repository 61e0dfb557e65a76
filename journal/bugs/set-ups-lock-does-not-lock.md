# A lock that set-up made keeps no other task out

Status: open

- **Found by:** an independent test of task processes and side effects
- **Showed as:** Rows were torn and updates lost under a plugin's `threading.Lock`.
- **Cause:** Forks share set-up's files, but each has a copy of the lock.
- **Fix:** A lock in the user's own modules, classes or objects now also takes a byte of a file, even if each process repeats the set-up. So does one in a tuple or a `Condition`, an installed package's global one, and that of its object which the user holds. Still open: one deeper in an installed package. Those can't be told from locks on its own memory, as that under which Numba compiles, and sharing all would make tasks take turns.
- **Cost:** Tasks take turns under such a lock, as on Dask.
- **Test:** `tests/cluster/test_endings.py::test_only_one_task_at_a_time_has_a_lock_that_set_up_made`, `::test_a_lock_is_shared_in_a_tuple_a_condition_or_an_installed_package`
