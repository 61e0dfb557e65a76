# A writing task that is too large is not always told the cap

Status: fixed

- **Found by:** the project's tests, dealt in another order
- **Showed as:** Its error blamed only what earlier tasks had left in its process.
- **Cause:** A task that may not start again failed with the reason for the restart, which names no cap.
- **Fix:** Every `TaskMemoryError` of that kind names it.
- **Cost:** None.
- **Test:** `tests/core/test_unfinished_effects.py::test_one_that_may_not_start_again_is_told_the_cap`
