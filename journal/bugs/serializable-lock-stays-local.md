# A `SerializableLock` from a plugin, or made in a task, locked only one process

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** About 19 of 20 entries overlapped.
- **Cause:** It became the cluster's only if it was unpickled while a task ran.
- **Fix:** It does whenever a task process pickles or unpickles it, unless it is a library's global.
  Outside a task it still locks only its process, as there is no client.
- **Cost:** None.
- **Test:**
  `tests/client/test_live_objects.py::test_a_lock_that_a_task_or_a_plugin_made_excludes_too`
