# A worker that is stopped along with its scheduler finishes no task

Status: open

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** The worker and the scheduler both get SIGTERM during a task of 6 s. The task is held until `drain_timeout`, killed half done, and run again after the restart. Version 0.3 had no such fault.
- **Cause:** Only a scheduler renews the lease (`core/worker/lease.py`), and one that stops cleanly grants nothing for the drain.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_held_tasks.py::test_a_stopped_worker_finishes_its_task_although_the_scheduler_stops_too`
