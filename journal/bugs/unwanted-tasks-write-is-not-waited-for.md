# A write in a failed job's task overwrites the rerun

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** A task called `to_parquet`, and another task of its job raised. Seconds after the
  rerun had succeeded, a file had the first run's rows.
- **Cause:** The task had called `get_client()`, and was left to finish. Its write counted as
  wanted, since its clients were connected.
- **Fix:** A job counts as unwanted while any task above it is. An unwanted task begins no write,
  unless it is `once` and no later job has written there. [A write that runs in the task
  itself](write-inside-a-task-names-no-target.md) is another bug.
- **Test:**
  `tests/libraries/test_unusual_writes.py::test_a_write_waits_for_one_that_a_failed_jobs_task_submitted`,
  and `tests/core/test_stopped_writers.py`
