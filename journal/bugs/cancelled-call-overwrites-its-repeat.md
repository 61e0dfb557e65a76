# A released call writes on top of the same call made again

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** A client gave up a running task that calls `to_parquet`, and submitted that function
  again at once. In 2 of 72 rounds the folder ended with the first call's rows.
- **Cause:** An unwanted task was refused only after another job's write, and calls of one function
  share a job while they come within 2 s.
- **Fix:** A wanted task's write records which running tasks were unwanted by then, and those are
  refused too. That takes a look at all runs for each write inside a task.
- **Test:** `tests/libraries/test_writes_inside_tasks.py::test_an_unwanted_task_may_not_write_after_the_same_call_made_again`
