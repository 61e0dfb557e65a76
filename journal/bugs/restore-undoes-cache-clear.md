# A restore undid `cache clear`

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A cached task gave the answer that had been cleared. A new job could also wait for
  ever on a backup's unfinished cached tasks, with no warning.
- **Cause:** Nothing tells a restored folder of a later clearing.
- **Fix:** A restore clears every cache.
- **Cost:** Cached work is done again after a restore.
- **Test:** `tests/core/test_restored_rights.py`
