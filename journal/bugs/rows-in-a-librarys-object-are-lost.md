# Rows that a library keeps for a plugin are lost silently

Status: fixed

- **Found by:** plugins with an Avro writer, a metrics registry, an open transaction, and a Parquet writer over a Python file
- **Showed as:** Every task succeeded, and the worker's one teardown wrote none of their rows, or an index without them.
- **Cause:** The search for what tasks had added stopped two levels down, and a Python file was taken to have no writer behind it.
- **Fix:** The search follows every reference, and a file that native code holds refuses tasks' writes. The task fails, and names the scope to give.
- **Cost:** A task that fills an unknown library's cache fails too, until the plugin says `scope = "worker"`.
- **Test:** `tests/cluster/test_unseen_rows.py`, and `tests/cluster/test_set_up_files.py::test_a_librarys_writer_that_has_one_file_for_the_worker_refuses_tasks_rows`
