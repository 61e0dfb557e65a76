# A retry deletes a shared cursor or file, and gives `ResultDiverged`

Status: open

- **Found by:** an independent test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns a connection with its cursor, or a file in which readers seek. One reader's result is fetched, and another reader raises and is tried again. It fails with `ResultDiverged`, and the connection is gone. Before that fix it answered.
- **Cause:** `is_used_up` in `task/staying.py` counts cursors and read-only files, which are iterators. The worker gives the result up even when nothing was read from it.
- **Fix:** not tried. A file that can seek could be put back, and cursors spared.
- **Cost:** none
- **Test:** `tests/found/test_retry_harms_a_shared_input.py`
