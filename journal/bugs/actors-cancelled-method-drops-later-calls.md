# An actor's method that raised `CancelledError` or `SystemExit` dropped the calls behind it

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Three later calls never ran, with no error.
- **Cause:** Only an `Exception` was caught, so the call's task failed, and the next calls with it.
- **Fix:** Whatever a method raises is its call's outcome.
- **Test:** `tests/client/test_actor_calls.py::test_whatever_a_method_raises_later_calls_go_on`
