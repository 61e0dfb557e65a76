# `adapt` stopped growing while it retired a worker whose task had seceded

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With 89 workers wanted and 4 allowed, one worked.
- **Cause:** Such a worker showed no tasks, and the one thread waited for its retirement.
- **Fix:** A worker's count of tasks includes those that have seceded, and a retirement is not
  waited for.
- **Cost:** None.
- **Test:** `tests/deploy/test_adapt.py::test_it_grows_beside_tasks_that_have_seceded`
