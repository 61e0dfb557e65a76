# A retry fails if its binary file was closed, or is a compressed stream

Status: open

- **Found by:** an independent test of the fix for [shared inputs](retry-gives-up-a-shared-input.md)
- **Showed as:** A task returns `open(path, "rb")`. Another reads it in `with file:` and raises. Its retry fails with `ValueError`, as the file is closed. With `gzip.open` of a pipe, the retry fails with `UnsupportedOperation`. Before files were put back, both were opened again and answered, as a text file still is.
- **Cause:** `_second_run_needs` in `task/staying.py` settles on rewinding when the file is returned. A file can be closed later, and `GzipFile.seekable` is true whatever it reads from.
- **Fix:** not tried. A file that is only read could be opened again when it can't be put back.
- **Cost:** none
- **Test:** `tests/found/test_retry_cannot_rewind_its_file.py`
