# Some plugins are torn down with a task process, while others use their files

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A plugin's `teardown` removes a folder that all processes use. The plugin leaves a thread or a connection, or tasks add something to it that can't be pickled. The folder goes when a task process is replaced. 0.3 ran no teardown then, and lost what such a plugin had buffered.
- **Cause:** Such a plugin's state can't leave its process, so its teardown runs as that process ends.
- **Fix:** Skipping the teardown was rejected: it would silently lose buffered rows and uncommitted work.
- **Cost:** none
- **Test:** `tests/found/test_early_teardown_breaks_live_plugin.py::test_a_shared_folder_outlives_a_process_that_repeated_its_set_up` and `::test_a_plugin_outlives_a_process_that_has_added_to_its_queue`
