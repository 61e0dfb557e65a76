# An actor's thread has no default client between calls

Status: open

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** `get_client`, `Lock` and `Queue` raised "there is no default client" in a thread, once the call that started it had ended. In Dask they work.
- **Cause:** A task's client is the default only until the task ends, and an actor's is renewed only as its next call begins.
- **Fix:** None yet. Keep the last one as the default. Until then, hand the client to the thread.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_an_actors_thread_has_its_client_between_calls`
