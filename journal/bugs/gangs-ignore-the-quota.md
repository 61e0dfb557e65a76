# Gangs ignore the quota

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** A user kept 200 MiB under a quota of 20.
- **Cause:** Ranks were never held back, since one alone must not be.
- **Fix:** The quota is checked before the gang books its slots.
- **Cost:** None.
- **Test:** `tests/core/test_capacity.py`
