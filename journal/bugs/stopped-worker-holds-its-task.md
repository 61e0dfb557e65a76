# A worker that is stopped along with its scheduler finishes no task

Status: fixed

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** The worker and the scheduler both get SIGTERM during a task of 6 s. The task is held until `drain_timeout`, killed half done, and run again after the restart. Version 0.3 had no such fault.
- **Cause:** Only a scheduler renews the lease (`core/worker/lease.py`), and one that stops cleanly grants nothing for the drain.
- **Fix:** A scheduler that is stopped journals a last lease for each worker that has tasks, as long
  as its `drain_timeout` and at most 10 minutes, and then sends it (`core/scheduler/parting.py`).
  The next scheduler starts those tasks nowhere else until the worker is back or seen to have ended,
  or that time has passed.
  [Truces](../truces.md) have since replaced this.
- **Cost:** A new kind of row. A scheduler with tasks out takes 0.2 s longer to stop. If a worker
  vanishes unseen across the restart, its tasks wait for 73 s by default. A scheduler that is killed
  grants nothing.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_stopped_worker_finishes_its_task_although_the_scheduler_stops_too`,
  `::test_a_task_that_may_be_running_out_of_reach_starts_nowhere_else`
