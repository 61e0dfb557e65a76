# Uploads past a quota fill the state disk

Status: open

It is fixed for a value that passes the quota alone, but not for those that pass it only together.

- **Found by:** an independent test of credentials and quotas
- **Showed as:** A user with a state quota of 10 MiB scattered 46 MiB from each of four clients. That filled a disk of 200 MiB, and another user's call waited 9 s.
- **Cause:** An upload was written first, and the quota checked at its submission, which waits 10 s for room.
- **Fix:** A value of over 2 MiB that alone passes the quota is read and discarded. Other values are still written before they are refused. They should be charged as they arrive, in such a way that a client's later uploads can't take the room from the earlier one that they wait behind.
- **Cost:** The client sends a refused value again each second, for its 10 s of waiting.
- **Test:** `tests/cluster/test_uploads_past_a_quota.py`, whose second case is expected to fail
