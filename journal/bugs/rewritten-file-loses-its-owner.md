# A file that a writer replaces gets the owner and group of the worker

Status: open

- **Found by:** an independent test of the connectors
- **Showed as:** `to_csv` and `to_parquet` wrote over files of mode 0640 that had another owner and group. The mode stayed, so that owner and group could no longer read them, and the group of the worker could. Dask writes in place, and keeps both.
- **Cause:** A draft is renamed over the file, and `_Hidden._create` copies only the mode to it.
- **Fix:** None yet. The draft should get the group, and the owner where the worker may give it.
- **Test:** `tests/client/test_files_owners.py::test_a_rewritten_file_keeps_its_owner_and_group`
