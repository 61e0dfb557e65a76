# A power cut could lose a state folder whose parents were new

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Everything acknowledged went with it. No test had cut the power.
- **Cause:** Only the nearest parent was synced.
- **Fix:** Every parent on the same file system is. A test keeps only what was synced, and starts
  from that.
- **Cost:** none
- **Test:** `tests/cluster/test_backups.py::test_a_power_cut_loses_nothing_that_was_acknowledged`
