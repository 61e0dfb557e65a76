# A cancelled `await queue.get()` reordered a queue

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** One consumer that polled with `asyncio.wait_for` saw 7 or 8 swaps in 1,000 values.
- **Cause:** The next get reached the scheduler before the cancelled one's thread put its value back.
- **Fix:** A get first waits for its client's cancelled gets on that queue (`after_abandoned`).
- **Cost:** That wait, which needs no answer from the scheduler.
- **Test:** `tests/client/test_asynchronous.py::test_a_get_does_not_overtake_a_value_that_a_cancelled_one_took`
