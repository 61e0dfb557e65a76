# Calls of an actor were skipped with no word while the state disk was full

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** 11 of 30 calls never ran, and later ones went on.
- **Cause:** A refused call failed only its own future, which had been dropped.
- **Fix:** The client keeps each call until it ends. If one fails and its future was dropped unread, the actor's next call raises, or else `close`.
- **Test:** `tests/client/test_actor_calls.py::test_a_dropped_call_that_fails_is_heard_once`
