# A retry overwrites what was written to its file through another future

Status: fixed

- **Found by:** an independent test of the fix for [overwritten rows](retry-overwrites-later-rows.md)
- **Showed as:** A task returns `open(path, "w+b")`, and a second writes a header and returns the file. A writer takes the second future and raises before it writes, another writes its row through the first future, and the one that failed is tried again. The other's row is gone, with no error. Before files were put back it was kept.
- **Cause:** `_hold` in `task/staying.py` gives each result its own list of where tasks began, so `_rewind` misses a task that took the same file from another result.
- **Fix:** A second run is put back in a file that is written only if the file stands where its first run left it. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_a_retry_keeps_what_was_written_through_another_future`
