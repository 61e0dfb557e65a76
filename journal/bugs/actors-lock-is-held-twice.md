# An actor's lock was released as its call ended

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A lock that `begin` took was given to another client before `commit`, and an update was lost.
- **Cause:** A task's leases end with it, and each call is a task. A call from another session also closed the client that held them.
- **Fix:** In an actor's process they last until they are released, or the process ends. Its clients stay open while it refers to them.
- **Test:** `tests/client/test_actor_lives.py::test_its_lock_is_held_until_it_releases_it_or_ends`
