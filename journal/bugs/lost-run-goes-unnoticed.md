# What `client.run` did was lost silently with the base and the template

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** When both were killed, tasks ran without the setting.
- **Cause:** Nothing recorded that they had held it.
- **Fix:** Tasks of the clients that made the calls fail on that worker, and say to call it again. The calls are not repeated unasked, as they may have effects outside the worker.
- **Cost:** Those tasks fail. Other clients' tasks run as on a worker that joined later.
- **Test:** `tests/cluster/test_plugins.py::test_tasks_do_not_run_without_a_call_that_was_lost`
