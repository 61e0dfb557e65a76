# One large value on a standby's slow link stopped every user

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** A `scatter` of 200 MiB at 40 Mbit/s held another user's calls for 42 s.
- **Cause:** Values and writes share one link, and a standby that was receiving counted as keeping
  up.
- **Fix:** No write waits more than 5 s for a standby. The other user's longest wait is now 5.0 s.
- **Cost:** The cluster is unprotected until the value has arrived, as `status` and `/ready` show.
- **Test:** `tests/core/test_election.py`
