# A retry skips what its first run read, if the same result holds a file to write

Status: fixed

- **Found by:** an independent test of the fix for [files beside a closed one](retry-reopens-files-beside-a-closed-one.md)
- **Showed as:** A task returns a generator and a log that is open for appending. Another reads the generator and raises. Its retry silently gets no rows. Without the log it gets them all.
- **Cause:** `is_used_up` in `task/staying.py` never has a value with a writable file made again, and the second run goes ahead on the spent iterator.
- **Fix:** [Takers are counted](../live-objects.md#second-runs), and types ignored: the value is made again for its only taker, and otherwise the second run fails by name.
- **Cost:** A retry on a shared connection or file fails, unless its maker is marked `repeatable`.
- **Test:** `tests/cluster/test_used_values.py::test_the_retry_reads_every_row`
