# Calls of a lost actor hung if it had been placed

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** With `workers=` or `resources=`, calls waited for a worker on which the actor would then have been refused.
- **Cause:** A `once` task was judged only when a worker could take it.
- **Fix:** It is judged once it is ready, wherever it may run. While its environment has no worker, any but an actor still waits, since one may bring its result back from disk.
- **Test:** `tests/client/test_actor_lives.py::test_calls_that_can_never_run_fail`
