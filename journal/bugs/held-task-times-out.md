# A scheduler's restart fails healthy tasks that have timeouts of their own

Status: open

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** A task runs a 5 s program with `subprocess.run(timeout=10)`. The scheduler is away for 11 s, and the task fails with `TimeoutExpired`. Version 0.3 had no such fault.
- **Cause:** The lease lapses on every worker when the scheduler is away (`gate/lease.c`, `hold` in `gate/guard.c`), though nothing can be started elsewhere. The clock runs on, and the error is taken as the task's own.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_held_tasks.py::test_a_scheduler_restart_does_not_run_out_a_tasks_timeout`
