# A paged task showed nothing on disk, and got the wrong advice, until it had ended

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** One task swept 1.2 GiB on a worker of 512 MiB. `status` had 0 B on disk, and its report asked for more tasks or a faster disk.
- **Cause:** The scheduler heard of paging only with the task's result.
- **Fix:** A worker's sightings of running tasks have their paged bytes. Those count as on disk, and the job's row and report name the task.
- **Test:** `tests/cluster/test_paging_shows.py`
