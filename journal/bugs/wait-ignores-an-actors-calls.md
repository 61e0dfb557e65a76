# `wait` and `as_completed` did not take an actor's futures

Status: fixed

- **Found by:** reading what the guides said could not be done
- **Showed as:** `as_completed` raised `TypeError`, where Dask's takes them. `wait` returned at once, as it found no future.
- **Cause:** An `ActorFuture` wraps its task's future, and both looked only for a `Future`.
- **Fix:** Both watch the task. A method's exception is part of its result, so `FIRST_EXCEPTION` fetches each call's result as it ends.
- **Test:** `tests/client/test_actors.py::test_wait_and_as_completed_take_calls`
