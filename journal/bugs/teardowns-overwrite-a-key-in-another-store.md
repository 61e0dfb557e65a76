# Teardowns that write one key through an unknown client overwrite each other's rows

Status: open

- **Found by:** a plain HTTP `PUT` to one address, in each task process's teardown
- **Showed as:** Nothing is raised, and only the last one's rows are kept.
- **Cause:** Only the clients of S3, and fsspec's `open`, claim keys.
- **Fix:** In part: fsspec's `open` covers GCS and Azure, as pandas and Dask reach them. No general one is
  known, since a bare `PUT` or a command to Redis may as well add as replace. Giving each process its own
  `worker.name` would hide rows from a program that reads them back by name. The manual states the rule,
  and a name with `uuid4()` follows it.
- **Cost:** none
- **Test:** `tests/cluster/test_plugin_losses.py::test_no_teardown_replaces_anothers_rows_in_another_store`
