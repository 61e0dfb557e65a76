# A paged task that forks passes the spill limit

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** Page files took 2,500 MiB of a limit of 700.
- **Cause:** Each fork freezes the page file, which stays open, and only the newest was counted.
- **Fix:** A process counts the files that it has frozen. An idle process's file, as an actor's, is still not counted between its tasks.
- **Test:** `tests/cluster/test_paging.py::test_the_files_that_forks_leave_count_for_the_spill_limit`
