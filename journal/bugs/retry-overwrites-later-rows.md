# A task's second run overwrites what other tasks wrote to a returned file

Status: fixed

- **Found by:** an independent test of the fix for [emptied files](retry-empties-returned-file.md)
- **Showed as:** A task returns `open(path, "w+b")`. One writer raises before it writes, another writes its row, and the first is tried again. The other's row is gone, with no error. Before that fix, `retry` kept it.
- **Cause:** `_rewind` in `task/staying.py` puts a second run back where its first began, even if other tasks have used the file since.
- **Fix:** A second run is put back in a file that is written only if the file stands where its first run left it. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** After another has, a second run that reads it [goes on from there](retry-reads-spent-pipe.md).
- **Test:** `tests/cluster/test_used_values.py::test_a_retry_keeps_what_a_later_task_wrote`
