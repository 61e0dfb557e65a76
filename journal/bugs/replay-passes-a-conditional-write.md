# A replay passes a guard that its first run had set

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A task made a marker with `IfNoneMatch="*"`, and paid only if that succeeded. Its replay paid again.
- **Cause:** A replay was told that every upload had succeeded, and so had every exclusive creation of a file.
- **Fix:** A replay is stopped at a conditional upload, and fails with `DataLost`. Many tasks open their output with `"x"`, so a replay may still do that, but is then stopped before any request, program or submission.
- **Left:** A replay's `mkdir` of a folder that exists still succeeds, so a folder is no guard.
- **Test:** `tests/task/test_fenced_objects.py::test_a_replay_is_stopped_at_a_conditional_write`, `tests/task/test_native_sends.py`
