# One gang passes a quota by more than one result

Status: open

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** A user who kept 30 MiB under a quota of 50 started four ranks of 10 MiB, and kept 70.
- **Cause:** `Capacity.admits_ranks` asks whether each rank fits alone. Multiplying by the number of ranks would refuse gangs that fit, where only one rank returns a model.
- **Way out:** Leave room for one gang's results. The user's next gang is held back.
- **Test:** `test_a_gang_passes_a_quota_by_one_result_at_most` in `tests/core/test_capacity.py`
