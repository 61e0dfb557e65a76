# A retry skips what its first run read, if the same result holds a file to write

Status: open

- **Found by:** an independent test of the fix for [files beside a closed one](retry-reopens-files-beside-a-closed-one.md)
- **Showed as:** A task returns a generator and a log that is open for appending. Another reads the generator and raises. Its retry silently gets no rows. Without the log it gets them all.
- **Cause:** `is_used_up` in `task/staying.py` never has a value with a writable file made again, and the second run goes ahead on the spent iterator.
- **Fix:** not tried. A file that is open for appending is not emptied by being opened again. For others, the second run could fail instead.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_the_retry_reads_every_row`
