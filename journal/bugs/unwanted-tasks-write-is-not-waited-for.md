# A write in a failed job's task overwrites the rerun

Status: open

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** A task called `to_parquet`, and another task of its job raised. Seconds after the
  rerun had succeeded, a file had the first run's rows.
- **Cause:** The task is left to finish. If it has called `get_client()`, its write counts as
  wanted, since its clients are connected. If not, the write runs in the task and names no target.
- **Fix:** None yet.
- **Test:**
  `tests/libraries/test_later_writes_open.py::test_a_write_waits_for_one_that_a_failed_jobs_task_submi
  tted`
