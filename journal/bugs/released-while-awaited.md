# Waits for a released future never ended

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `as_completed` and `wait` hung, and its callback was never called.
- **Cause:** Watchers belonged to the key, and releasing a future told none of them.
- **Fix:** Each watcher notes its future, and is called when that is released.
- **Cost:** None.
- **Test:**
  `tests/client/test_ending_waits.py::test_releasing_a_pending_future_ends_the_waits_for_it_alone`
