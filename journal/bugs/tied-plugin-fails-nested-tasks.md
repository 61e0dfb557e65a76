# With a tied plugin, tasks that start tasks fail once every worker has one waiting

Status: fixed

- **Found by:** running each kind of work beside a plugin with a teardown and no scope, here and on 0.5
- **Showed as:** Four tasks on two workers each submitted a child and waited for it. All failed after `full_timeout`, with an error that names the plugin. Dask and 0.5 give the answer.
- **Cause:** The process that set the plugin up runs one task at a time, and a task that waits keeps it.
- **Fix:** A task that every worker has refused goes to the worker of an elder that is running, and its steps run in a thread of that elder's process. See [guests](../guests.md) for the costs and limits.
- **Test:** `tests/cluster/test_tied_plugins.py::test_a_child_runs_though_every_worker_has_a_waiting_parent`, and `tests/cluster/test_guests.py`
