# A pause or restart of the largest worker fails the tasks that only it can hold

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A 400 MiB task runs on the only 1 GiB worker, beside one of 256 MiB. The large
  worker is frozen for 6 s, or killed and started again. The task moves to the small worker, and
  fails for good with `TaskMemoryError`.
- **Cause:** `Outcomes._may_retry` looks for a larger worker only among those that are connected at
  that moment, and not retiring. By the code, `Exchanges._finish` and `_check_fit` in `orders.py`
  judge sizes the same way.
- **Fix:** A task or an exchange that lacks memory waits while a larger worker is retiring or
  absent, as for the holder of a result, and for 30 s if its process has ended. `replicate` and
  `scatter` still judge by the workers that are connected.
- **Cost:** Where caps differ, `TaskMemoryError` comes later while a large worker is away, and needs
  `retire --gone` if its machine has vanished.
- **Test:**
  `tests/cluster/test_awaited_workers.py::test_a_large_task_waits_for_the_large_worker_to_return`
