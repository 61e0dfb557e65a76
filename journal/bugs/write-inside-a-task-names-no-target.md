# A write that runs inside a failed job's task overwrites the rerun

Status: open

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** A task called `to_parquet` without `get_client()`, and another task of its job
  raised. Seconds after the rerun had succeeded, a file had the first run's rows.
- **Cause:** The write runs on the task's own threads, so the scheduler hears of no target, and the
  task is left to finish.
- **Fix:** None yet. A task would have to name a target through its worker, and wait there for
  earlier writers. Until then, call `get_client()` in such a task.
- **Test:**
  `tests/libraries/test_unusual_writes.py::test_a_write_that_runs_inside_a_task_names_its_target`
