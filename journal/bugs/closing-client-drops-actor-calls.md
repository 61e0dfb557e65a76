# A client that closed dropped its calls of an actor

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** None of 20 calls of 1 MiB ran, with no error.
- **Cause:** `close` cancelled their uploads, and all that was queued behind those.
- **Fix:** `close`, a script's exit and a task's end wait until the scheduler has every call.
- **Cost:** `close` waits up to 3 s more for unfinished calls, and up to the client's `timeout` for a scheduler that is away with calls unconfirmed.
- **Test:** `tests/client/test_actor_calls.py::test_a_closing_client_hands_its_calls_over`
