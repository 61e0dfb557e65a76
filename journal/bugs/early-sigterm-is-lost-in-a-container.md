# A container's first process ignored an early SIGTERM

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker that was told to stop 0.2 s after its start joined and took tasks, until
  SIGKILL.
- **Cause:** Linux drops a signal that process 1 has no handler for, and the worker set its own
  after its imports.
- **Fix:** As process 1, each command first sets a handler that exits. Only Python's own start is
  left uncovered.
- **Test:** `tests/cli/test_first_process.py`
