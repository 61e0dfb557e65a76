# Undoing a put deleted another client's value

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After a restart, a put that had timed out took an acknowledged value out of another
  queue.
- **Cause:** Row numbers were used again while a receipt still named one.
- **Fix:** A receipt's row counts as used.
- **Cost:** None.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_undoing_a_put_that_was_taken_deletes_no_other_value`
