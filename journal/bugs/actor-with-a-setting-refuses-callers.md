# An actor that changed a setting refused other callers

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After `pd.set_option` in `__init__`, a task's call raised `RuntimeError`. Timers, redirected streams and its job's variables were taken back silently.
- **Cause:** The rules that keep one client's tasks from another's were applied to calls.
- **Fix:** None applies in an actor's process.
- **Test:** `tests/client/test_actor_lives.py::test_its_settings_last_whoever_calls_it`
