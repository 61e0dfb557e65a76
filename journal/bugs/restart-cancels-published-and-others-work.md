# `client.restart()` cancelled a published result and another user's task

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Both gave `CancelledError` for good, since they were made from a future that only
  the restarting client held.
- **Cause:** A restart cancelled each such future, without looking at what took it.
- **Fix:** A restart cancels nothing. It ends the client's holds, and stops the tasks that are then
  unneeded.
- **Cost:** None.
- **Test:**
  `tests/client/test_cancelling.py::test_restart_spares_what_a_published_result_and_another_user_need`
