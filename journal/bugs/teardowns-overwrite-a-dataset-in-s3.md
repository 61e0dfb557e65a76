# Teardowns that write one dataset to S3 through Arrow overwrite each other's rows

Status: fixed

- **Found by:** `pyarrow.dataset.write_dataset` with `overwrite_or_ignore`, in each task process's
  teardown
- **Showed as:** Nothing was raised, though each teardown wrote the same key.
- **Cause:** Arrow opens those objects in C++, where no claim was made.
- **Fix:** In a teardown, the writer reaches S3 through a Python handler, which claims each key that
  it opens and each folder that it empties. The second teardown gets `FileExistsError` before it
  writes. A `file_visitor` was rejected: it is called after the write, when the rows are gone.
- **Cost:** One Python call for each file, in teardowns only. For other stores, see
  [the open entry](teardowns-overwrite-a-key-in-another-store.md).
- **Test:** `tests/cluster/test_plugin_losses.py::test_no_teardown_replaces_anothers_rows_through_arrow`
