# A task that writes a file is refused where one like it has just run

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** On a worker with little room to spill, the second of three such tasks got `TaskMemoryError` before it began.
- **Cause:** It waited for an eighth more than the first had needed, plus its result, which was more than the worker has.
- **Fix:** It waits for no more than could be free.
- **Cost:** None.
- **Test:** `tests/core/test_unfinished_effects.py::test_one_that_has_fitted_alone_starts_with_no_room_to_spill`
