# A stopping worker gives up its last task's result while that is moving

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** After SIGTERM, a worker handed over a small result. Its `once` task then ended with
  a published one that needed 80 s to reach a peer. The worker exited after 60 s, with status 3, and
  the result was lost with its machine. Without the small result, it stayed.
- **Cause:** `Departure.has_served` fixes the bytes that count as progress at the first one that
  leaves, from what the worker holds then.
- **Fix:** Every result that it has held since the signal counts, once.
- **Test:** `tests/core/test_handover_of_a_late_result.py`
