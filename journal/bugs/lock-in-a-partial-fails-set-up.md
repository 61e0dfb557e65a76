# Set-up fails if a subclass of `partial` has a lock among its arguments

Status: fixed

- **Found by:** an independent test of [locks in tuples](set-ups-lock-does-not-lock.md)
- **Showed as:** Sharing the set-up's locks raised `AttributeError: readonly attribute`.
- **Cause:** The tuple of arguments was to be replaced, and its slot is read-only.
- **Fix:** Such a slot keeps its tuple, so that lock stays each process's own, as in a plain `partial`.
- **Test:** `tests/cluster/test_read_only_locks.py::test_set_up_may_give_a_lock_to_its_own_kind_of_partial`
