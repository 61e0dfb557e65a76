# Tasks that run at once have one `current_thread().native_id`

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** On Python 3.11, it was the id of the process that ran set-up.
- **Cause:** That Python does not renew it after a fork.
- **Fix:** Each task process renews it.
- **Cost:** None.
- **Test:** `tests/cluster/test_shared_locks.py::test_a_forks_thread_has_its_own_native_id`
