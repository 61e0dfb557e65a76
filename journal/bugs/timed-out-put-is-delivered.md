# A put that had timed out was sent when the scheduler came back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A getter took the value before it was undone, so a retry loop delivered it twice.
- **Cause:** A call that was given up stayed among the unsent messages.
- **Fix:** Giving a call up takes it out of what is still to be sent. Its error says that the
  outcome is unknown, since an earlier sending may have arrived.
- **Cost:** None.
- **Test:**
  `tests/client/test_abandoned_calls.py::test_a_call_that_was_given_up_while_disconnected_is_never_sent`
