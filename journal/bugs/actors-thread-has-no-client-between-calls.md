# An actor's thread has no default client between calls

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** `get_client`, `Lock` and `Queue` raised "there is no default client" in a thread, once the call that started it had ended. In Dask they work.
- **Cause:** A task's client is the default only until the task ends, and an actor's is renewed only as its next call begins.
- **Fix:** The task that makes an actor asks for its access, and the process keeps that. A thread that wants a client while no call runs is lent one of the actor's maker.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_an_actors_thread_has_its_client_between_calls`
