# A retry fails if its binary file was closed, or is a compressed stream

Status: fixed

- **Found by:** an independent test of the fix for [shared inputs](retry-gives-up-a-shared-input.md)
- **Showed as:** A task returns `open(path, "rb")`. Another reads it in `with file:` and raises. Its retry fails with `ValueError`, as the file is closed. With `gzip.open` of a pipe, the retry fails with `UnsupportedOperation`. Before files were put back, both were opened again and answered, as a text file still is.
- **Cause:** `_second_run_needs` in `task/staying.py` settles on rewinding when the file is returned. A file can be closed later, and `GzipFile.seekable` is true whatever it reads from.
- **Fix:** A task that raises says which of its inputs have a read-only file that is now closed, and those are made again for its second run. A gzip file is rewound only if its source can seek. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py`
