# SIGUSR1 to all of a worker's processes kills its tasks

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A `once` task failed and a plain one repeated its effect. SIGTERM to the same processes let both finish.
- **Cause:** Task processes, the guard and the janitor left only SIGINT and SIGTERM to the worker.
- **Fix:** They treat SIGUSR1 alike.
- **Cost:** None.
- **Test:** `tests/cluster/test_draining.py::test_a_task_outlasts_a_dismissal_that_reaches_every_process`
