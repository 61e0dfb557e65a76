# The teardown of a plugin that tasks only read can run several times, and during a job

Status: fixed

- **Found by:** an independent test of the rule for scopes
- **Showed as:** A teardown wrote `_SUCCESS` while the job went on. One that saves a spool through `cat`, or rows that `setup` made,
  saved them once for each task process. Release 0.5 did so only if the teardown read something that tasks could add to.
- **Cause:** With no scope, a task process tore its copy down if that *may* have changed. That included any plugin with a native
  object or over 2,000 objects, and any whose tasks import a module of the user's (task/plugins/rows.py).
- **Fix:** No copy is torn down. Such a plugin's tasks [run in the process that set it up](../set-up-scopes.md).
- **Test:** `tests/cluster/test_unasked_hooks.py::test_a_plugin_that_tasks_only_read_is_torn_down_once`
