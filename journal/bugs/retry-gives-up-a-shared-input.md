# A retry deletes a shared cursor or file, and gives `ResultDiverged`

Status: fixed

- **Found by:** an independent test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns a connection with its cursor, or a file in which readers seek. One reader's result is fetched, and another reader raises and is tried again. It fails with `ResultDiverged`, and the connection is gone. Before that fix it answered.
- **Cause:** `is_used_up` in `task/staying.py` counts cursors and read-only files, which are iterators. The worker gives the result up even when nothing was read from it.
- **Fix:** A cursor that has no rows when it is returned is kept. A binary file that can seek is put back where the first run began, and is not opened again. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py`
