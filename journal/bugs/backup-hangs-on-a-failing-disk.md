# `backup` hung on a failing state disk

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The command neither ended nor failed.
- **Cause:** The scheduler first waited for its journal to be flushed, and pinged meanwhile.
- **Fix:** It waits 5 s at most. All that was acknowledged is on disk anyway.
- **Test:** `tests/runtime/test_backup_of_a_failing_disk.py`
