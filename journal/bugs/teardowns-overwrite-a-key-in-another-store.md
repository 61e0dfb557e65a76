# Teardowns that write one key to a store other than S3 overwrite each other's rows

Status: open

- **Found by:** a plain HTTP `PUT` to one address, in each task process's teardown
- **Showed as:** Nothing is raised, and only the last one's rows are kept.
- **Cause:** Only the clients of S3 claim keys. Those of GCS or Azure make no claim either.
- **Fix:** None yet. A name with `uuid4()` avoids it. Left to try: claim in each store's own client,
  which needs a stand-in for that store to test. A bare `PUT` need not replace anything.
- **Cost:** none
- **Test:** `tests/cluster/test_plugin_losses.py::test_no_teardown_replaces_anothers_rows_in_another_store`
