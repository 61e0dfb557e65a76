# A stalled scheduler cuts tasks' system calls short

Status: fixed

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** The scheduler is frozen for 5 s. A native `poll` of 9 s in a task returns -1 after 6 s, and a child's `sleep 9` in Perl returns after 6 s. The task succeeds with that answer. Version 0.3 had no such fault.
- **Cause:** The handlers of the lease's timer and of SIGCONT (`add_alarm` and `start_obeying` in `gate/lease.c`) run in the task's threads. `SA_RESTART` does not restart `poll`, `select` or sleeps.
- **Fix:** The gate's signals are blocked during libc's sleeps, `poll` and `select`, and handled as
  those return (`gate/waits.c`).
- **Cost:** Two more system calls for each such wait. Calls that a plain SIGSTOP ends, such as
  `epoll_wait`, still give `EINTR`.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_stalled_scheduler_does_not_interrupt_a_tasks_system_call`
