# A task's `StopIteration` ended a loop over `as_completed` silently

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The loop gave 3 of 8 results, and no error.
- **Cause:** `__next__` raised the task's exception as it was.
- **Fix:** It is raised as the cause of a `RuntimeError`, as in a generator. So is
  `StopAsyncIteration`.
- **Cost:** None.
- **Test:**
  `tests/client/test_ending_waits.py::test_a_tasks_stop_iteration_does_not_end_a_loop_silently`
