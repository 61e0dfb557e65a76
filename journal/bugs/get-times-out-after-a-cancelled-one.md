# A get timed out after a cancelled one, though its queue had a value

Status: fixed

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** `queue.get(timeout=0)` just after a cancelled get raised a bare `TimeoutError` in
  66 of 200 tries.
- **Cause:** The wait for the cancelled get's thread counted against the timeout.
- **Fix:** That wait has the same ten seconds of grace as the scheduler's answer.
- **Cost:** A get can outlast its timeout by that much, if the thread is stuck.
- **Test:**
  `tests/client/test_asynchronous.py::test_a_get_does_not_overtake_a_value_that_a_cancelled_one_took`
