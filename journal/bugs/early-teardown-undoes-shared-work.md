# An early teardown undoes what is not a file, while other processes use it

Status: stated limit

- **Found by:** the fix of a related bug
- **Showed as:** A plugin leaves a thread or a connection, or tasks add something to it that can't be pickled. Its `teardown` drops a shared table, stops a shared server, or removes a folder through another program. That happens when a task process is replaced, and later tasks fail. 0.3 ran no teardown then, and lost what such a plugin had buffered.
- **Cause:** Such a plugin's state can't leave its process, so its teardown runs as that process ends.
- **Fix:** `scope = "worker"` runs the pair once, by [one rule](../set-up-scopes.md). No default can tell: to a server, a commit of buffered rows and a drop look alike. A task that then misses its table gets a note that names the plugin and the scope.
- **Cost:** none
- **Test:** `tests/cluster/test_teardowns.py::test_a_plugin_for_the_worker_is_set_up_and_torn_down_once` and `::test_a_task_is_told_that_another_processs_teardown_may_have_dropped_its_table`
