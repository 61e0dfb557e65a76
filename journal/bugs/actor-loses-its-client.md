# An actor lost its client between calls

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A collection that one call had persisted could not be computed in the next. A client that it had kept was closed after another client's call.
- **Cause:** A task's client is the default only until the task ends, and is closed when another session's task asks for one.
- **Fix:** Once an actor has had a client, each call begins with its caller's as the default. Earlier ones stay open while it refers to them.
- **Test:** `tests/client/test_actor_lives.py::test_its_client_outlasts_anothers_call`
