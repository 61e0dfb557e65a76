# `get(batch=3)` hung on a queue of two

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** So did its producer.
- **Cause:** The getter waited for three values at once, and the producer for room.
- **Fix:** A queue has room for as many as its first getter waits for.
- **Cost:** None.
- **Test:** `tests/core/test_unconfirmed_steps.py::test_a_batch_may_be_larger_than_its_queue`
