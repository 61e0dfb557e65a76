# A result that holds a lock of set-up's can't be loaded

Status: fixed

- **Found by:** an independent test of the fixes to shared locks
- **Showed as:** The task that took it raised "cannot set '__doc__' attribute of immutable type". Such a lock also lacked `_at_fork_reinit`, which is given to `os.register_at_fork`. Both worked in the last release.
- **Cause:** The stand-in called the original's `__reduce__`, which on Python 3.11 does not refuse a plain `Lock`. So the result was pickled, and did not stay in its process.
- **Fix:** It refuses as the original does under today's protocols, and has the missing method.
- **Cost:** None.
- **Test:** `tests/cluster/test_shared_locks.py::test_a_result_may_hold_a_lock_that_set_up_made`, `::test_a_tasks_child_can_renew_a_lock_as_the_standard_library_does`
