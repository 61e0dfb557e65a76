# Teardowns that write one file overwrite each other's rows

Status: fixed

- **Found by:** a teardown that saves its rows under the worker's name
- **Showed as:** The file was empty, and nothing was raised.
- **Cause:** Each task process has a teardown, and the parent's comes last.
- **Fix:** A teardown with rows claims each file that it empties. Another that would lose rows raises `TeardownError`.
- **Cost:** Renames and Arrow's writes to S3 are guarded too. For the rest, see [the open entry](teardowns-overwrite-a-key-in-another-store.md).
- **Test:** `tests/cluster/test_ordinary_plugins.py::test_no_teardown_overwrites_anothers_rows`
