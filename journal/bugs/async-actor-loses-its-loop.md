# An actor's `async` methods lost their background work

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Five calls each started a task that stored a row. All succeeded, and no row was stored.
- **Cause:** Each call had an event loop of its own, which cancelled what was left.
- **Fix:** An actor has one loop, which runs between calls too.
- **Test:** `tests/client/test_actor_lives.py::test_its_loop_runs_between_calls_and_its_methods_in_one_thread`
