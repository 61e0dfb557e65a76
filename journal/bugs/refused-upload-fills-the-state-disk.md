# Uploads past a quota fill the state disk

Status: fixed

- **Found by:** an independent test of credentials and quotas
- **Showed as:** A user with a state quota of 10 MiB scattered 46 MiB from each of four clients. That filled a disk of 200 MiB, and another user's call waited 9 s.
- **Cause:** An upload was written first, and the quota checked at its submission, which waits 10 s for room.
- **Fix:** Values are counted as they arrive (`serving/arrivals`), and one that would take its user's unsubmitted values past the quota is read and discarded. Only the values ahead of it count, so later ones can't block it. What was written for a batch that its client gave up is deleted.
- **Cost:** A `Put` names its `Submit`, in protocol 6. The client sends a refused value again each second, for its 10 s of waiting. Waiting values may take one more quota's worth of the disk.
- **Test:** `tests/cluster/test_uploads_past_a_quota.py`
