# A timed wait began again after a restart

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `acquire(timeout=20)` raised after 30 s, in place of giving False after 20.
- **Cause:** The request was sent again with its whole timeout.
- **Fix:** It is sent with the time that is left.
- **Cost:** None.
- **Test:**
  `tests/client/test_abandoned_calls.py::test_a_wait_that_is_sent_again_has_only_the_time_that_is_left`
