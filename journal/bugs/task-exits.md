# A task's `sys.exit` ended the user's program

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It escaped from `as_completed(with_results=True, raise_errors=False)`.
- **Cause:** Only `Exception` was caught.
- **Fix:** Whatever a failed task raised is yielded.
- **Cost:** None.
- **Test:** `tests/client/test_ending_waits.py::test_a_tasks_exit_is_yielded_like_any_error`
