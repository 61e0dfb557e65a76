# The memory manager's copies use up a user's quota

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** Work was refused at 48 MiB under a quota of 100.
- **Cause:** The count began from every copy, and took off only those of hot results.
- **Fix:** Each result counts once, and further copies only for a user who asked for them. `status` shows the same figure.
- **Cost:** One more sum for each result.
- **Test:** `tests/core/test_capacity.py`
