# An argument with a released future somewhere inside it is refused

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** `submit` raises `CancelledError: a future among the inputs has been released`,
  though the task never looks at that future. 0.3 ran it, and a cancelled future is still accepted.
- **Cause:** `Job._send` borrows the futures inside a literal as it does a task's inputs.
- **Fix:** One that has been released is not borrowed, and raises only if the task asks for it.
- **Cost:** None.
- **Test:**
  `tests/client/test_whose_future.py::test_an_argument_may_have_a_released_future_in_it`
