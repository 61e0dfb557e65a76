# A lock that set-up took makes a worker's tasks run twice

Status: fixed

- **Found by:** an independent test of the fixes to held runs' locks
- **Showed as:** `client.run` takes an exclusive `flock` and keeps it. The scheduler then stalls for
  18 s. A task that has taken no lock is killed and started again, and repeats its side effects. It
  went on in 0.3.
- **Cause:** `is_locked` in gate/locks.c reads each descriptor's `fdinfo`, which also shows a `flock`
  that was inherited. The lock is set-up's, so ending the task does not even free it.
- **Fix:** A lock counts only if a process of the held run took it.
- **Cost:** None.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_lock_that_set_up_took_restarts_nothing`
