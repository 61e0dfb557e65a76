# Scaling down ends an actor while the scheduler is away

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** With the scheduler paused for 12 s, `scale(1)` stopped an actor's worker, and kept an idle one.
- **Cause:** `LocalCluster._in_use` takes no answer within 5 s to mean that there are no actors.
- **Fix:** `scale` raises, and stops nothing. Scaling to 0 asks nothing.
- **Test:** `tests/cluster/test_scaling_without_a_scheduler.py`
