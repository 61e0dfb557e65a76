# A plugin that binds a port fails the tasks that take an older result that can't be pickled

Status: stated limit

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A worker holds a result that can't be pickled. A plugin that binds a socket is then registered, without error. Tasks that take that result fail with "Address already in use". They ran in 0.3.
- **Cause:** The process that keeps the result is older than the plugin, so `Plugins._apply` in task/plugins/lifecycle.py finds nothing in `_repeated`, and counts the failed repeat as a failed set-up, which is an obstacle to its owner's tasks.
- **Fix:** The task fails with an error that names the plugin, and says to register it first or to make the input again. The result can't leave its process, which can neither inherit the plugin nor bind its port again. Going on without the plugin was built twice, and gave a task the old value of a global with no error.
- **Cost:** none
- **Test:** `tests/cluster/test_repeated_set_up.py::test_a_task_takes_a_result_that_cannot_be_pickled`
