# Teardowns that write one dataset to S3 through Arrow overwrite each other's rows

Status: open

- **Found by:** `pyarrow.dataset.write_dataset` with `overwrite_or_ignore`, in each task process's
  teardown
- **Showed as:** Nothing is raised, though each teardown writes the same key.
- **Cause:** Arrow opens those objects in C++, where no claim is made. Clients of other stores, such
  as GCS, make none either.
- **Fix:** None yet. A `basename_template` with `uuid4()` avoids it. Left to try: during a teardown,
  give `write_dataset` a `file_visitor` that claims each key. That comes after the write, so it
  could report the loss but not prevent it.
- **Cost:** none
- **Test:** `tests/cluster/test_plugin_losses.py::test_no_teardown_replaces_anothers_rows_through_arrow`
