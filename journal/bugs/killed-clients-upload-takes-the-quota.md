# A killed client's unfinished upload takes its user's state quota

Status: fixed

- **Found by:** an independent test of the fixes to scripts, quotas and training
- **Showed as:** After a client was killed in an upload, its user's next one got `ClusterFull` for 5 MiB under a quota of 20, with nothing stored. The release takes it at once.
- **Cause:** Uploads counted against later clients until their session expired.
- **Fix:** Only those of connected clients do.
- **Cost:** Each killed client may leave up to one quota's worth on the state disk, until its session expires.
- **Test:** `tests/core/test_arrivals.py`
