# If every worker has had SIGTERM, a script that waits for another client's task never ends

Status: fixed

- **Found by:** sending SIGTERM to a cluster's only worker, whose script then read a published result that had yet to be computed
- **Showed as:** The script waited for that task, and the worker for the script, until another worker joined or another signal came.
- **Cause:** A stopping worker runs only the tasks of its own scripts' and tasks' clients. Otherwise any client could keep it for ever.
- **Fix:** `LastWork` also runs the unfinished tasks that those clients' results are made from, whoever submitted them. It searches for them only while a task has no other worker.
- **Test:** `tests/core/test_retiring.py::test_the_last_worker_to_be_stopped_runs_anothers_task_that_its_own_waits_for`
