# A stopped task cancelled the children that it had fired or published

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The fired task never ran, and the name gave `CancelledError`.
- **Cause:** It sent a `Cancel` for each of its pending futures.
- **Fix:** They are released as its client ends, which stops only those that nobody else wants.
- **Cost:** None.
- **Test:**
  `tests/client/test_cancelling.py::test_a_stopped_task_spares_the_children_that_it_fired_or_published`
