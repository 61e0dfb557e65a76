# A file that a writer replaced got the owner and group of the worker

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `to_csv` and `to_parquet` wrote over files of mode 0640, whose owner and group
  could then no longer read them.
- **Cause:** The draft that replaces a file took only its mode.
- **Fix:** It takes the group and the owner too, as far as the worker's user may give them.
- **Test:** `tests/client/test_files_owners.py::test_a_rewritten_file_keeps_its_owner_and_group`
