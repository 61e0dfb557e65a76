# A scheduler's restart fails healthy tasks that have timeouts of their own

Status: fixed

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** A task runs a 5 s program with `subprocess.run(timeout=10)`. The scheduler is away for 11 s, and the task fails with `TimeoutExpired`. Version 0.3 had no such fault.
- **Cause:** The lease lapses on every worker when the scheduler is away (`gate/lease.c`, `hold` in `gate/guard.c`), though nothing can be started elsewhere. The clock runs on, and the error is taken as the task's own.
- **Fix:** A task that raises after it was held still starts again, unblamed, up to ten times.
  [Truces](../truces.md) have since replaced this.
- **Cost:** Such a task repeats its side effects. One that catches its timeout sees it as after any
  long pause.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_scheduler_restart_does_not_run_out_a_tasks_timeout`
