# One gang passes a quota by more than one result

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** A user who kept 30 MiB under a quota of 50 started four ranks of 10 MiB, and kept 70.
- **Cause:** `Capacity.admits_ranks` asks whether each rank fits alone. Multiplying by the number of ranks would refuse gangs that fit, where only one rank returns a model.
- **Fix:** Each rank is taken to return the smallest result of the user's last gang of that function, while that is kept. So a gang in which only one rank returns a model is not refused. Nothing can tell the sizes of a first gang, whose ranks must all be sent at once: like other tasks already sent, they may turn out larger.
- **Cost:** Near a quota, a gang is refused even if this time it would have returned much less. [What is left](first-gang-passes-the-quota.md) is open.
- **Test:** `test_a_gang_passes_a_quota_by_one_result_at_most` in `tests/core/test_capacity.py`
