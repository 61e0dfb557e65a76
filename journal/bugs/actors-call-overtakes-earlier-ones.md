# A call of an actor overtook earlier ones

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Calls ran in the order 0, 6, 1, 2, 3, 4, after one whose argument had failed.
- **Cause:** A call was chained only to the latest, and to none if that had ended. A call can fail while those before it wait.
- **Fix:** It is chained to the latest call that is unfinished.
- **Test:** `tests/client/test_actor_calls.py::test_a_call_waits_behind_those_before_a_failed_one`
