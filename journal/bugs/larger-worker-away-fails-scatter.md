# A value that only an absent worker could hold is refused

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** `scatter` or `replicate` of a value that fits only the largest worker raises while
  that worker is paused or restarting.
- **Cause:** `_check_fit` in `core/replicas/orders.py` looks only at connected workers.
- **Fix:** The order waits while a larger worker is absent or retiring, as a task does, and `status`
  names that worker. A scattered value asks for no more copies than there are workers that can hold
  it.
- **Cost:** The call waits until that worker is back or known to be gone.
- **Test:**
  `tests/cluster/test_awaited_workers.py::test_a_large_value_waits_for_the_large_worker_to_return`
