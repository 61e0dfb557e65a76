# A result that passes the cap was lost when its worker stopped

Status: fixed

- **Found by:** sending SIGTERM to the holder of a result of 400 MiB, among workers of 256 MiB
- **Showed as:** The worker waited out its time and exited with status 3, and the result gave `ResultDiverged`. `retire` and `replicate` failed.
- **Cause:** Only a task's input was fetched straight to disk. A copy that the scheduler asked for had to fit in memory.
- **Fix:** Such a copy goes to the disk too, on any worker whose disk has room.
- **Test:** `tests/cluster/test_results_past_the_cap.py::test_another_worker_takes_a_copy`
