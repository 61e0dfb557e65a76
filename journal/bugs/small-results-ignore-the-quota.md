# Small results ignore the quota

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** A user kept 44 MiB of 900-byte results under a quota of 5.
- **Cause:** Results of up to 1 KiB were counted, but their tasks were always let through.
- **Fix:** Under a set quota they are held back like others, once their group has 1 MiB.
- **Cost:** None.
- **Test:** `tests/core/test_capacity.py`
