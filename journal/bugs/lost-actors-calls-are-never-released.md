# A lost actor's dropped calls stayed on the scheduler for as long as a task's process lived

Status: fixed

- **Found by:** the fault harness, seed 13000006
- **Showed as:** `leftovers`. Tasks made three calls each of an actor whose worker was killed, and read the first. Seven tasks and two sessions were left after every client had closed.
- **Cause:** A client kept the future of each dropped call that had failed, to raise its error later. Once the loss had been heard of, it never did.
- **Fix:** It keeps only the call's name and failure.
- **Test:** `tests/client/test_actor_calls.py::test_a_dropped_call_that_has_failed_keeps_no_task`
