# A task's edit of a large container never reaches the worker's teardown

Status: fixed

- **Found by:** a count in a dict of 3,000 keys, in a plugin that is set up once
- **Showed as:** The task succeeded, and the teardown's copy was unchanged.
- **Cause:** Of over 2,000 members, only the number was compared.
- **First fix:** What the teardown does more with than close is compared up to 20,000 members. A task that
  uses anything larger fails, and names the `scope` to give.
- **Its cost:** Up to ten times as much comparing after each task of such a plugin. Tasks that only read
  a larger one need `scope = "worker"`.
- **Fix:** That search is gone. [Each task process](../set-up-scopes.md) that may have changed the plugin now runs its teardown.
- **Test:** `tests/cluster/test_teardowns.py::test_a_plugin_gathers_rows_whatever_else_it_has`, `tests/task/test_rows.py`
