# A value that only an absent worker could hold is refused

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** `scatter` or `replicate` of a value that fits only the largest worker raises while
  that worker is paused or restarting.
- **Cause:** `_check_fit` in `core/replicas/orders.py` looks only at connected workers.
- **Fix:** Not tried yet.
- **Cost:** None.
- **Test:**
  `tests/found/test_larger_worker_away_fails_task.py::test_a_large_value_waits_for_the_large_worker_to_return`
