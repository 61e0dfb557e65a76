# Rows that a library keeps for a plugin are lost silently

Status: fixed

- **Found by:** plugins with an Avro writer, a metrics registry, an open transaction, and a Parquet writer over a Python file
- **Showed as:** Every task succeeded, and the worker's one teardown wrote none of their rows, or an index without them.
- **Cause:** The search for what tasks had added stopped two levels down, and a Python file was taken to have no writer behind it.
- **First fix:** The search follows every reference, and a file that native code holds refuses tasks' writes. The task fails, and names the scope to give.
- **Its cost:** A task that fills an unknown library's cache fails too, until the plugin says `scope = "worker"`.
- **Fix:** That search is gone. [Each task process](../set-up-scopes.md) that may have changed the plugin now runs its teardown.
- **Test:** `tests/cluster/test_teardowns.py::test_a_plugin_gathers_rows_whatever_else_it_has`, `tests/task/test_rows.py`
