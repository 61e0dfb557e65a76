# A scheduler goes on acknowledging after its state folder is removed or replaced

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** The folder is deleted, or replaced by a copy, while its scheduler runs. Variables
  and datasets are still acknowledged, with nothing in the log or `status`, and are all gone at the
  next start.
- **Cause:** `runtime/journal.py` writes to the open, unlinked files, and never checks that the
  folder's path still leads to them.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_deleted_folder_still_acknowledges.py::test_nothing_is_acknowledged_into_a_folder_that_is_gone`
