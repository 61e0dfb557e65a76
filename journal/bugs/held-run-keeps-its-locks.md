# A cut-off worker's run keeps its locks, so the second run fails

Status: open

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** A worker is cut off from the scheduler during a task's SQLite transaction of 5 s. The second run, on another worker, fails with "database is locked". Version 0.3 had no such fault.
- **Cause:** A held run (`await_renewal` in `gate/lease.c`) is neither finished nor killed for as long as the cut lasts, so its file locks and transactions stay open.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_held_tasks.py::test_a_cut_off_run_does_not_keep_its_database_locked`
