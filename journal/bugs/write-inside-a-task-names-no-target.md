# A write that runs inside a failed job's task overwrites the rerun

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** A task called `to_parquet` without `get_client()`, and another task of its job
  raised. Seconds after the rerun had succeeded, a file had the first run's rows.
- **Cause:** The write runs on the task's own threads, so the scheduler hears of no target, and the
  task is left to finish.
- **Fix:** Such a write names its targets through its worker, before it clears anything and before
  its graph runs, and waits there for earlier writers. They are stored among the task's intents. A
  later write waits for the task if it is unwanted, or its client is away. An unwanted task is
  refused once another job has written there.
- **Test:** `tests/libraries/test_writes_inside_tasks.py`
