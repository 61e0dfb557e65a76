# A call of another environment's actor hung

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The call waited for ever, with no warning.
- **Cause:** Only `workers=` was held against the worker that keeps a task's input.
- **Fix:** The whole filter is, with environment and resources. The call raises `EnvironmentMismatch`.
- **Test:** `tests/client/test_actor_lives.py::test_calls_that_can_never_run_fail`
