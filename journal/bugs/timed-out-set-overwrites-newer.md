# A `set` that had timed out overwrote a newer value

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It was sent when its client's link came back.
- **Cause:** As for [timed-out-put-is-delivered](timed-out-put-is-delivered.md).
- **Fix:** Giving a call up takes it out of what is still to be sent. Its error says that the
  outcome is unknown, since an earlier sending may have arrived.
- **Cost:** None.
- **Test:**
  `tests/client/test_abandoned_calls.py::test_a_call_that_was_given_up_while_disconnected_is_never_sent`
