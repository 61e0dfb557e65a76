# A cut-off worker's run keeps its locks, so the second run fails

Status: fixed

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** A worker is cut off from the scheduler during a task's SQLite transaction of 5 s. The second run, on another worker, fails with "database is locked". Version 0.3 had no such fault.
- **Cause:** A held run (`await_renewal` in `gate/lease.c`) is neither finished nor killed for as long as the cut lasts, so its file locks and transactions stay open.
- **Fix:** The guard ends a run that has been held for 10 s and has a file lock.
  That time starts again whenever the worker hears a scheduler, or all of them refuse its calls, so
  a restart repeats nothing. The scheduler does not blame the next run if it raises, and tries once
  more when the locks must be free.
  [Truces](../truces.md) have since replaced this.
- **Cost:** A worker can't tell a cut from a scheduler that is frozen or has lost power, so after
  13.5 s of those such a task starts again. A task that was on a lost machine, and raises by itself,
  runs once more and fails up to 13 s later. Locks stay if the whole node is frozen, or if a
  firewall resets the link and refuses new ones.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_cut_off_run_does_not_keep_its_database_locked`,
  `::test_a_long_absence_of_the_scheduler_repeats_no_task`
