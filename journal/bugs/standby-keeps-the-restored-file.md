# A stale file `restored` made a later takeover fail new work

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A standby with a restored folder caught up. When it took over, queued scripts and
  `once` tasks failed, and fired jobs waited.
- **Cause:** Only a leader removed the file.
- **Fix:** A standby removes it once the leader's folder is on its disk. Earlier releases can't, so
  the guide says to remove it when going back to one.
- **Cost:** None.
- **Test:** `tests/standby/test_storage.py`
