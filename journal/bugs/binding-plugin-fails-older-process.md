# A plugin that binds a port fails the tasks that take an older result that can't be pickled

Status: open

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A worker holds a result that can't be pickled. A plugin that binds a socket is then registered, without error. Tasks that take that result fail with "Address already in use". They ran in 0.3.
- **Cause:** The process that keeps the result is older than the plugin, so `Plugins._apply` in task/plugins.py finds nothing in `_repeated`, and counts the failed repeat as a failed set-up, which is an obstacle to its owner's tasks.
- **Fix:** Built, and not kept: the base noted that its set-up had succeeded, and an older process whose own failed went on without the plugin. The test passed, but a task that read a global which the set-up assigns after it binds got the old value, with no error. The error is the lesser harm. That process can't give way to a fork of the base, as the result would go with it. Registering the plugin first avoids this.
- **Cost:** none
- **Test:** `tests/cluster/test_repeated_set_up.py::test_a_task_takes_a_result_that_cannot_be_pickled`
