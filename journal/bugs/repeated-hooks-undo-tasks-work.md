# A plugin's hooks undo finished tasks' work as processes are replaced

Status: fixed

- **Found by:** an independent test of the new rule for scopes. It was in no release for plugins that gather nothing.
- **Showed as:** A `setup` that cleared its output folder, or a teardown that removed its scratch folder or emptied a table, left 0 of 16 outputs.
- **Cause:** Every plugin with a teardown had come to run in each task process, and those begin and end during a job.
- **Fix:** A teardown alone no longer repeats a set-up. With no declared scope, those hooks may delete nothing. A teardown's removals are put off until the parent's, and the rest raise.
- **Left:** A hook that deletes through a client that is not read, such as Redis's, a teardown's program or native code, and a teardown that only announces the end. The manual gives them `scope = "worker"`.
- **Test:** `tests/cluster/test_unasked_hooks.py`
