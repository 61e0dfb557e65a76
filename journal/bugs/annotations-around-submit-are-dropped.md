# `dask.annotate` around `submit` and `map` was ignored

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** `resources`, `workers`, `retries` and `priority` had no effect, with no warning. A resource that guarded a file let 9 of 12 updates be lost.
- **Cause:** Plain calls read only `once`, `repeatable` and `cache`.
- **Fix:** `CallOptions` takes an annotation wherever no argument is given, for executors, actors and `map_together` too. Actors and gangs take no `retries`, since they run once.
- **Test:** `tests/client/test_annotated_calls.py`
