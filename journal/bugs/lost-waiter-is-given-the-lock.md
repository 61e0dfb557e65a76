# A lock was given to a waiter whose machine was lost

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Nobody released it, and every other waiter got `HolderSilent`.
- **Cause:** A lease needed no confirming.
- **Fix:** One that was waited for is tentative until its client confirms it, and passes on after
  2.5 s of silence.
- **Cost:** A contended lock takes one more round trip and write to change hands.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_a_waiter_that_has_fallen_silent_does_not_keep_the_lock`
