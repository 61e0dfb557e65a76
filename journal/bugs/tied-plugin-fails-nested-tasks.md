# With a tied plugin, tasks that start tasks fail once every worker has one waiting

Status: open

- **Found by:** running each kind of work beside a plugin with a teardown and no scope, here and on 0.5
- **Showed as:** Four tasks on two workers each submitted a child and waited for it. All failed after `full_timeout`, with an error that names the plugin. Dask and 0.5 give the answer.
- **Cause:** The process that set the plugin up runs one task at a time, and a task that waits keeps it.
- **Fix:** None yet. Next: while a task waits there, run the next one in another thread of that process, as Dask does. Until then, declare the plugin's `scope`.
- **Test:** `tests/cluster/test_tied_plugins.py::test_a_child_runs_though_every_worker_has_a_waiting_parent`
