# A restarted scheduler with no tasks frees a lock whose holder is still running

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task holds a `Lock` while all workers are cut off, and keep their leases by quorum.
  Its user cancels it and drops its future, and the scheduler restarts. 72 s later a client is given
  the lock, while the task goes on adding rows under it.
- **Cause:** With no tasks, `Leases.tick` forgot an earlier scheduler's absent workers without fencing
  them. `Fencing` took that to mean that their leases had run out.
- **Fix:** They are forgotten so only if none of their tasks holds a lock
  (`core/scheduler/base/leases.py`).
- **Cost:** Such a lock waits for the fence, `longest_outage` or `retire --gone`, as it does when there
  are tasks. The log says so.
- **Test:** `tests/core/test_tasks_clients.py::test_a_restarted_scheduler_with_no_tasks_keeps_the_lock_of_a_run_that_may_go_on`
