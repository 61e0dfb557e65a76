# A replaced task process tears down a plugin that is still in use

Status: fixed

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** A plugin makes a scratch folder, and removes it in `teardown`. Tasks count their uses on the plugin. After anyone's `client.run` the folder is gone, with its files, and later tasks fail. It worked in 0.3.
- **Cause:** `Plugins.close` in task/plugins/lifecycle.py tears down an inherited plugin that tasks have changed, while the base and other processes go on using it.
- **Fix:** A process that is replaced stores the plugin's attributes on disk (task/bequests.py). When the plugin is really torn down, a fork of the parent runs `teardown` on each stored set. Two cases remain: see [early-teardown-of-what-cannot-wait](early-teardown-of-what-cannot-wait.md).
- **Cost:** Buffered rows are written only at the end, as on Dask, which takes a fork for each replaced process.
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_teardowns.py::test_a_workers_folder_outlives_a_task_process`
